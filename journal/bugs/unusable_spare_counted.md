# The status counted a spare that could not run the job

**Found by** the recovery tester, a model. `status` showed one spare, whose import had failed.

**Cause.** Refusals were described only once too few agents remained.

**Fix.** The status has `refused_spares`. `status` subtracts and names them, each launcher prints them once, and a drain
does not count them.

**Test.** `tests/simulation/test_launch_requirement_scenarios.py`: `test_refused_spare_imports_the_job_again`, and
`test_spare_that_cannot_run_the_job_does_not_allow_a_drain`. The script holds.

**Cost.** None.
