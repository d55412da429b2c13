# A job was created after `--create-deadline`

**Found by** the control plane tester, a model. Two hosts started before the deadline, and created the job when the third came 10 s after it.

**Cause.** The command compared the deadline once, at its start.

**Fix.** The coordinator compares it in every tick. It then fails as a command without `--create` does, and names the option.

**Cost.** None. An election that has begun before the deadline may end just after it.

**Test.** `test_no_job_is_created_after_the_deadline` in `tests/simulation/test_stale_coordinator_scenarios.py`.
