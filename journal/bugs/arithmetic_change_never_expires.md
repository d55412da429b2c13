# `--allow-change arithmetic` also covered the next launch

**Found by** the operations tester, a model. A job moved back to its first processor model without a message.

**Cause.** With the option, workers omitted the fingerprint, and a record without it accepted any.

**Fix.** Workers always report it, and the launch records the new value. It records `mixed` only if machines differ, or
if the launch has created the job.

**Test.** `tests/cluster/acceptance/test_arithmetic.py`: `test_allowed_change_does_not_cover_the_next_launch`. The
script holds.

**Cost.** A job that is `mixed` stays so until a launch with the option runs on equal machines.
