# Until Slurm noticed the loss of the batch host, only a finished job released its nodes

**Found by** the tester of the operator's tools, a model, by reading. It showed with five `node` commands and stand-ins for Slurm: the first node
was killed, and the job reached its `--stop-at-step`. No task cancelled the allocation. A failed job does the same, and a failed last archive copy was not requeued.

**Cause.** After any exit code but 0, only [the last task](slurm_failed_job_keeps_nodes.md) asks for the [heartbeat](slurm_batch_host_failure_prevents_requeue.md).
Slurm lists a failed node for 300 s, and its task never notes an exit, so no task was the last.

**Fix.** The batch host's task counts as ended if the heartbeat stands still.

**Test.** The two tests `..._while_slurm_lists_the_batch_host` in `tests/cluster/tools/test_slurm_script.py`. It has not run on real Slurm.

**Cost.** The last task exits up to 1 s later, or 30 s later without the batch host.
