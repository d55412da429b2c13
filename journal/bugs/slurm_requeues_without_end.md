# The Slurm script requeued a finished job without end

**Found by** a tester, a model, by reading. A mock of Slurm then showed it. 0.3.0 has it too.

**Cause.** A finished job exits 75 if its last archive copy fails, and the script requeued at each such exit.

**Fix.** The script counts the `finished` outcomes in the nodes' event logs. After the third of one submission, it exits 75 without a requeue.

**Test.** `test_requeues_of_a_finished_job_are_limited_for_each_submission`. This change was not run on a real Slurm.

**Cost.** After an outage of the store that outlasts three launches, the operator must submit the job again.
