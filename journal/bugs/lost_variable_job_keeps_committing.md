# A job committed wrong output after it had lost a variable

**Found by** a tester of the known client reports, a model. It committed and archived `30 80 130 180` for `50 100
150 200`, and exited 1 only at its end.

**Cause.** A recovery recorded the name and went on, by design.

**Fix.** Every resume gathers the lost names and is refused if there is one. The worker's report, the leader's
record of it, the wait for that record and the exit at the end are deleted. A loss that release 0.3.0 recorded is
still reported, and refuses a resume until it is declared.

**Test.** `test_recovery_runs_no_step_until_the_variables_are_declared` and
`test_loss_that_release_0_3_0_recorded_is_reported_and_must_be_declared` in
`tests/cluster/acceptance/test_lost_variables.py`, and the audit's planted bug `recovery_ignores_lost_variable`. The
script holds.

**Cost.** A job with an undeclared variable ends at its first failure or drain, even if the variable is harmless.
Each recovery has one more `all_gather`; not measured.
