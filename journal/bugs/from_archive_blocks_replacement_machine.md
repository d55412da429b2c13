# A replacement machine could not join with the job's own `--from-archive` command

**Found by** the history tester, a model. The job's copies had pruned the step of `--from-step`, and the wiped machine exited 2.

**Cause.** Each machine without a job read the archive before it asked whether the job existed.

**Fix.** Only coordinators read it. An error is logged, and fails the launch only if the first coordinator would have to create the job.

**Test.** `test_only_the_creation_needs_the_archive` in `tests/cluster/acceptance/test_job_identity.py`. The script holds.

**Cost.** With a wrong URL, `node` exits 1 once all machines are up, instead of at once.
