# After a rollback from its end, a Lightning job did not replace its own files

**Found by** the tester of the library's fixes, a model. It wrote `-v1` files, and `last.ckpt` kept the discarded weights. So did a job that 0.5.0 had stopped. No release had this bug.

**Cause.** A finished job has released its claims on file names, and 0.5.0 made none.

**Fix.** Each file has the job's id, which is read without unpickling. A file without one is the job's if it has the step and the weights that are about to be written.

**Cost.** One read of a file whose name is taken. A file of 0.5.0 that a later, uncommitted step had replaced still counts as another run's.

**Test.** `test_steps_that_a_rollback_repeats_replace_their_files`.
