Status: open, not attempted.

# a node that fails shortly before the time limit ends an unattended Slurm job

**Trigger:** real Slurm 22.05, five nodes in network namespaces, the default `SlurmdTimeout` of 300 s, and the unchanged deploy/slurm.sbatch. One node other than the batch host loses power less than 300 s before the time limit. A spare will do.

**Expected:** the job stops at SIGTERM, 120 s before the limit, and is requeued.

**Observed:** the four other tasks commit, print `stopped` and exit 75. `srun` then waits for the dead node's task until the limit kills the batch script. The job ends with `Reason=TimeLimit Restarts=0`, and nothing resumes it.

**Cause:** deploy/slurm.sbatch calls `scontrol requeue` only after `srun --wait=0` has returned. That needs every task's exit, or Slurm's verdict on the node, which takes longer than the 120 s. The script could requeue once the job's outcome is known, or trap the SIGTERM of the time limit. A plain `--wait=N` would end the job after a drain.

**Repeated:** 3 of 3. **Control** (no failure): requeued. With `SlurmdTimeout=20`, it is also requeued after the failure.

**Elsewhere, from reading:** anything else that keeps one task alive for 120 s after SIGTERM: a hung process, a long last archive copy, `sigterm_ignored_when_checkpoints_abort`, `stop_ignored_after_loop`. A job that has finished is likewise reported as TIMEOUT.

**Found by** the operations tester, a model. **Test:** `test_stopped_job_is_requeued_after_a_node_failure` in `tests/cluster/tools/test_slurm_script.py`, which is expected to fail.
