# A machine that missed the end ended the next launch

**Found by** the core tester, a model. Four machines that extended a finished job exited 0 without a step.

**Cause.** The leftover coordinator won their election, and launchers accepted any final state.

**Fix.** A leader that inherits its own launch's outcome, while that launch's storage nodes are no majority, reports the
outcome only for that launch's launchers. Its own launcher exits with it, and the others wait and elect a new leader. A
late machine of the ended launch finds that launch's majority, and exits as before. With `--keep-serving` the leftover
stays, and the others wait for it to be ended.

**Test.** `tests/cluster/acceptance/test_job_identity.py`:
`test_machine_that_missed_the_end_does_not_end_the_next_launch`. The script holds.

**Cost.** One more election.
