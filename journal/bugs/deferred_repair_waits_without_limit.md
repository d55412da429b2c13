# The older checkpoint waited for the next commit without a limit

**Found by** a tester, a model, by reading. A developer, a model, reproduced it in the simulator.

**Symptom.** After a loss, the checkpoint that the next commit retires kept as few as 5 of its 8 parity fragments during a long set-up, a series of failures or an interval of hours.

**Cause.** Only an aborted attempt, missing agents or the job's end withdrew the expectation of a commit.

**Fix.** The expectation also ends 15 minutes after the last commit, which is 1.5 times the longest automatic interval. A job that has ended never had it, and repairs while it is served.

**Cost.** With a longer interval, the older checkpoint is repaired as in 0.5.0. A new leader waits 15 minutes from its start.

**Test.** `test_older_checkpoint_is_repaired_once_the_next_commit_is_overdue` in `tests/simulation/test_fragment_repair_scenarios.py`.
