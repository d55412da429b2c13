# Without the batch host, the third failed archive copy kept Slurm's nodes

**Found by** the last tester of the operator's tools, a model, by reading [an earlier fix](slurm_lost_batch_host_blocks_last_task.md). It showed twice with four `node`
commands and stand-ins for Slurm: the archive's store was absent, and the first node was killed in the third launch. No task requeued or cancelled the allocation.

**Cause.** A task that exits 75 only asked for a requeue, which [the limit](slurm_requeues_without_end.md) declines.

**Fix.** At that limit, the last task cancels the allocation, as it does at `--stop-at-step`.

**Test.** `test_last_failed_archive_copy_releases_the_nodes_without_the_batch_host`. It has not run on real Slurm.

**Cost.** Only the batch script now prints the reason for not requeueing.
