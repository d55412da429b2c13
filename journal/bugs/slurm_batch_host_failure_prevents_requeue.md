# After the first node of a Slurm job failed, the job was never requeued

**Found by** the operations tester, a model, on Slurm 22.05. The other tasks went on, and the job ended as `TIMEOUT`. A job
that finished kept its nodes.

**Cause.** With `--no-kill`, Slurm does not requeue at the loss of the batch host, and only the batch script requeued.

**Fix.** [The tasks requeue](slurm_node_failure_prevents_requeue.md). A task that exits 0 cancels the allocation if Slurm has
removed the batch host from it.

**Test.** `tests/cluster/tools/test_slurm_script.py`, with stand-ins. On real Slurm the tester's script holds.

**Cost.** Such a job shows as `CANCELLED`.

**Before Slurm has noticed the loss.** The batch script counts up in a file each second. A task that would cancel the allocation does so too if that
count stands still for 15 s. So a task exits up to 1 s later. This part has run only with the stand-ins.
