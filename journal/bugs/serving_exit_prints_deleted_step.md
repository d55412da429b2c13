# Serving commands printed a deleted step as committed

**Found by** the operator tester, a model. After a `rollback` of a stopped job, each serving `node` command exited with the line
`stopped: step 23/1000000, committed 23`. Release 0.3.0 has it too.

**Cause.** A launcher looked for a rollback only while its status was `finished`. So it also missed a second rollback, and that of a failed job.

**Fix.** It also accepts a quorum's `stopped` status with a lower `committed_step`. A failed launch keeps its error and exit code.

**Test.** `test_final_status_has_the_committed_step_of_the_last_rollback`. The tester's script passes.

**Cost.** Every serving command polls once more after SIGTERM, and stays for 2 s after it has seen a rollback, as those of a finished job did.
