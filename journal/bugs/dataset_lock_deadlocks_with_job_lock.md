# A dataset's lock deadlocked with a lock of the job

**Found by** the tester of the data fixes, a model. `read_records` acquired the job's `RLock`, and a step held that while it
read a second loader of the same dataset. The job hung at step 0. Release 0.3.0 and commit 7c01453 pass.

**Cause.** Lock-order inversion: the prefetch thread held [the dataset's lock](loaders_race_on_file_offset.md) and waited for the
job's, and the step did the opposite.

**Fix.** After a wait of 10 s, a loader logs a warning, and the dataset's loaders stop using the lock. A pause of the process counts
as at most 1 s. Removing the lock would bring back wrong records in plain use.

**Test.** `test_caller_may_hold_a_lock_that_the_read_of_another_loader_waits_for` in `tests/unit/data/test_shared_datasets.py`.

**Cost.** Such a job waits 10 s once in each process. A slow read cannot be told from a deadlock, so after it the loaders can race
as in 0.3.0.
