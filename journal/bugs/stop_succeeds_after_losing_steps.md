# `stop` exits 0 with an older commit if the leader fails just before it

**Found by** the tester of the stop fixes, a model. At about step 50, it printed `stopped: step 0, committed 0`. The line is true, and nothing committed is lost.

**Cause.** The failover discards the steps since the last commit, and a successor that must stop starts no group. `stop` exits 1 for discarded steps
only if it has seen a later step itself.

**Fix.** The leader notes the step at which any failure has interrupted the ranks. If the job stops before they run again, the outcome has it as
`reached_step`, the status shows it, and `stop` exits 1.

**Tests.** `test_stop_during_a_failover_commits_or_reports_the_completed_steps`, `test_stop_reports_the_steps_of_a_failed_rank_until_the_recovery_ends`
and `test_stop_during_a_recovery_fails_if_its_outcome_has_discarded_steps`.

**Cost.** One field in the record. `stop` still exits 0 if the job had already stopped. The fix missed a job that [waits for a machine](stop_succeeds_while_waiting_for_machine.md).
