Status: open, not attempted.

# after the first node of a Slurm job fails, the job is never requeued

**Trigger:** real Slurm 22.05, five nodes in network namespaces, the unchanged deploy/slurm.sbatch. The batch host, which is the allocation's first node, loses power at any time and stays down.

**Expected:** the job goes on, and is requeued at the failure or before its time limit.

**Observed:** Slurm removes the node and leaves the job `RUNNING`. The other tasks recover, but the batch script and `srun` are gone. The job ends as `TIMEOUT` with `Restarts=0`, and nothing resumes it. In a manual run that finished after the failure, the four nodes were still allocated and idle 5 minutes later, when I cancelled the job. The log ends at the failure.

**Cause:** deploy/slurm.sbatch. With `#SBATCH --no-kill`, this Slurm does not requeue at a node failure, also of the batch host, and only the batch script calls `scontrol requeue`. A surviving task could requeue, or release the allocation.

**Repeated:** 2 of 2, and the manual run. **Control** (the last node fails instead): requeued. Later Slurm versions were not tried.

**Found by** the operations tester, a model. **Test:** `test_stopped_job_is_requeued_after_a_node_failure` in `tests/cluster/tools/test_slurm_script.py`, which is expected to fail.
