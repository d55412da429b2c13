# `drain` exited 0 through a leader that was cut off

**Found by** the core tester, a model. The majority never heard of the drain.

**Cause.** The command inferred success from the machine's absence in the status.

**Fix.** It waits until the committed record marks the drain of that launcher complete.

**Test.** `test_drain_is_repeated_until_the_record_has_its_completion` in `tests/unit/cli/test_repeated_commands.py`. The
script holds.

**Cost.** None. With `--keep-serving` it no longer waits 5 s.
