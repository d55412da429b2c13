# A mistaken second job did not yield once its coordinator had restarted

**Found by** the control plane tester, a model. Both jobs ran, and `--join` selected the new one.

**Cause.** Only the memory of the creating process said that the job was new.

**Fix.** The record says whether the launch is the job's first. That alone would fail both jobs if both are in their first launch. So a job's id now begins with its creation time,
and only the higher id yields. See [the decision](../stale-coordinators.md).

**Cost.** An id has 30 random bits beside its second, not 62. A launch that resumes the second job does not yield.

**Test.** `test_later_job_yields_in_its_first_launch_after_a_failover` in `tests/unit/coordinator/test_other_jobs.py`, and `test_only_the_first_launch_has_created_the_job`.
