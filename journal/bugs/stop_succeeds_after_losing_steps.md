Status: open

# `stop` exits 0 with an older commit if the leader fails just before it

**Found by** the tester of the stop fixes, a model. At about step 50, it printed `stopped: step 0, committed 0`. The line is true, and nothing committed is lost.

**Cause.** The failover discards the steps since the last commit, and a successor that must stop starts no group. `stop` exits 1 for discarded steps
only if it has seen a later step itself.

**Why it is open.** No fix was attempted.

**Test.** `test_stop_during_a_failover_commits_or_reports_the_completed_steps`, which is expected to fail.
