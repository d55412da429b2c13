# Repeating a command whose `--stop-at-step` was the last step turned `finished` into `stopped`

**Found by** the tester of the operator's tools, a model. It exited 75, and the archive said `stopped`.

**Cause.** The launch cleared the outcome, and then found the job at its stop step.

**Fix.** A finished job at that step stays finished.

**Test.** `test_repeated_stop_at_the_last_step_leaves_the_job_finished`.

**Cost.** A recovery during the code after the loop still ends such a launch as `stopped`. A resume without the option finishes it.
