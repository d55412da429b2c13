# An upgraded command suggested that a running 0.3.0 job had ended

**Found by** the operator tester, a model. `status` and `stop` printed `no coordinator answers`, and advised serving the stored job.

**Cause.** A server closes the connection of another protocol version without a reply, and the error named only the end of the job as a cause.

**Fix.** If the job has never answered the command, the error adds `or the job runs another Stepmark release`. It cannot be more definite, because an
exiting server also closes without a reply. The changelog says how to stop such a job.

**Test.** `test_job_that_never_answered_may_run_another_release`. The tester's script passes against 0.3.0.

**Cost.** None.
