# A node that failed shortly before the time limit ended an unattended Slurm job

**Found by** the operations tester, a model, on Slurm 22.05 with five nodes in network namespaces. Four tasks stopped at a
checkpoint, and the job ended with `Reason=TimeLimit Restarts=0`.

**Cause.** Only the batch script requeued, after `srun`, which waits for a dead node for `SlurmdTimeout` (300 s).

**Fix.** A task that exits 75 requeues unless `stepmark status` shows that the job goes on, as after a drain. A task that is
still alive at the time limit's SIGTERM requeues too, which covers a hung step and a long last archive copy. `scancel` also makes
the tasks exit 75, so a requeue needs the Slurm state `RUNNING` or the reason `TimeLimit`. A `mkdir` lets only one task requeue.

**Test.** `tests/cluster/tools/test_slurm_script.py`, with stand-ins. On real Slurm the tester's script holds, and so do runs
with `scancel`, a drain followed by `stop`, a hung step, and a job that finishes.

**Cost.** One `stepmark status` for each task. The compute nodes need `scontrol`.
