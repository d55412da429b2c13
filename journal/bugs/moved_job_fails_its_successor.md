# Serving an ended job elsewhere failed the job on its old hosts

**Found by** the control plane tester, a model. The new job's commands exited 1, and named machines that had another `--join`.

**Cause.** The served job's leader reported its quorum to the recorded `--join`, with that list's digest. A resume did the same until its launch had started.

**Fix.** That of [moved_job_takes_new_machines](moved_job_takes_new_machines.md): commands that only serve a job are not its recorded launch, and so announce nothing.

**Cost.** None.

**Test.** `test_moved_job_is_never_announced_to_its_previous_hosts[3-False]` in `tests/simulation/test_stale_coordinator_scenarios.py`.
