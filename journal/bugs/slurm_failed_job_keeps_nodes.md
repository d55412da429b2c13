# After the loss of the batch host, a failed Slurm job kept its nodes

**Found by** the tester of stops, a model, on Slurm 22.05.

**Cause.** Only a task that exited 0 [cancelled the allocation](slurm_batch_host_failure_prevents_requeue.md).

**Fix.** Each task notes its exit in a file, and the last of the remaining nodes cancels. Exit code 1 alone may be one machine's
error, and `stepmark status` has no coordinator to ask by then (tried first).

**Test.** `test_last_task_of_a_failed_job_releases_its_nodes` in `tests/cluster/tools/test_slurm_script.py`, with stand-ins. On
real Slurm the tester's script holds.

**Cost.** Such a job shows as `CANCELLED`.
