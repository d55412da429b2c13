# Slurm requeues a job with `--stop-at-step` without end

**Found by** the tester of assumptions, a model.

**Trigger.** `sbatch deploy/slurm.sbatch job.py:train --workers 2 --create --stop-at-step 10`. Slurm's commands are mocks; the batch script and
`stepmark` are real.

**Symptom.** Five launches each print `stopped: step 10`, exit 75 and call `scontrol requeue`. The script gives up after five. On a cluster, each
would allocate all nodes again until `scancel`.

**Cause.** Exit code 75 means both "preempted" and "the requested step is reached". `requeue_job` in `deploy/slurm.sbatch` limits only launches that
finished, and a requeue repeats the option. Dropping the option would be wrong too: the job would pass step N.

**Elsewhere.** By reading: Any other exit 75 without progress, and any supervisor that restarts on 75.

**Fix.** The script does not requeue a launch that has logged a stop at the step of its `--stop-at-step`. The exit code stays 75, which the manual
promises.

**Test.** `test_job_is_not_requeued_at_its_stop_step`. The script holds.

**Cost.** A failed last archive copy at that step is not repeated by a requeue.
