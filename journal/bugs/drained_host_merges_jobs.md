# A new job on a drained host never ran

**Found by** the storage tester, a model. Its commands showed the old job's progress, and exited 0.

**Cause.** The old job's nodes kept connecting to the address, and the new coordinator followed them.

**Fix.** Processes report a digest of their `--join`. A coordinator without a job ignores a job with another digest,
unless one of its own `--join` entries answers for that job. So a replacement machine with an edited list still joins. A
node of the old job that has no job id yet can still be taken by the new one.

**Test.** `tests/cluster/acceptance/test_job_identity.py`: `test_new_job_on_a_former_coordinator_host_runs_by_itself`.
The script holds.

**Cost.** None.
