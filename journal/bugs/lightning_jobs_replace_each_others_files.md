# Two Lightning jobs overwrote each other's model files

**Found by** the tester of the framework adapters, a model. A resumed job replaced the only model file of another job in the same directory.

**Cause.** A listing from step 0 decided which names were taken, and lacked the files that others wrote later.

**Fix.** Before its first write of a name, rank 0 checks the disk and claims the name by an exclusive creation of a file with the job's id. A repeated step finds its own claim.
A job from `--from-archive` takes over the files that its checkpoint names, as one from Lightning's `ckpt_path` does.

**Cost.** One broadcast and one small file for each name. The claims of a job that never finishes keep their names taken.

**Test.** `test_interrupted_job_leaves_the_files_of_another_job_unchanged`.
