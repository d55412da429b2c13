# A rank was packed beyond the memory limit if its set-up started large child processes

- **Found by** the coordinator's tester, a model, on real processes with mock cgroup files that follow their use. No release had it.
- **Symptom.** Each set-up started a child of 1.4 GB, and a machine was lost before the first step. Another took its rank, and used 3.1 GB under a limit of 2.7 GB.
- **Cause.** The [estimate of a new job's peak](new_job_waits_after_early_loss.md) multiplies an agent's `used_bytes`, which omitted the worker's children.
- **Elsewhere.** By reading: the peak does include them, so packing and the standby's admission took their memory for growth that was still to come.
- **Fix.** `used_bytes` includes them. Their last measurement can be old, so the sum of their current resident sizes bounds it.
- **Test.** `test_peak_and_use_count_the_pages_that_forked_children_share_once`.
- **Cost.** Each second, the agent reads the status file of each such child, as 0.5.0 did.
