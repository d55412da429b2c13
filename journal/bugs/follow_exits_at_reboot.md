# `output --follow` exited 1 when the coordinator's machine rebooted

**Found by** the history tester, a model. The machine was off for 40 s, and its `node` command started 5 s after its
network.

**Cause.** The 30 s for coordinators that refuse connections counted from the start of the silence.

**Fix.** They count from the last poll that was not refused.

**Test.** `test_timeout_for_refusals_starts_at_the_first_refusal` in `tests/unit/reader/test_follower_outages.py`. The
tester's script passes.

**Cost.** After a silence, a follower reports coordinators that have exited up to 30 s later.
