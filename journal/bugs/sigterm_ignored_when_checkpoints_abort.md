# SIGTERM never ended a job whose checkpoints kept aborting

**Found by** the operations tester, a model, with a full disk.

**Cause.** A launcher gives up after three failure timeouts of `waiting`, but such a job showed as `running`.

**Fix.** The job is `waiting` if it needs a commit (a stop, a drain, the end, a milestone, the output limit) and either lacks
failure domains or has had three aborts in a row. A stop or drain gets one attempt of its own first. One abort does not count,
because its retry may take two long steps.

**Test.** `tests/simulation/test_stop_scenarios.py`. The script holds.

**Cost.** If the cause ends after three aborts, and the next attempt takes over 15 s, the command exits before its commit.
