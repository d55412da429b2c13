# A seek's trial corrupted a shared cache

**Found by** the tester of the loader fixes, a model.

**Symptom.** A dataset cached records in a mapped file, and allocated the slots with a `multiprocessing.Value`. After a resume, the
next epoch had 36 wrong records, and the job exited 0. Commit 7c01453 passes.

**Cause.** The trial [copied small shared mappings](trial_advances_shared_counter.md), but not files or large mappings. The worker
kept the trial's entries without its counter, and allocated their slots again.

**Fix.** The trial copies only semaphores.

**Test.** `test_trial_keeps_a_shared_counter_consistent_with_its_file`.

**Cost.** A counter in shared memory can fail a resume again, as in 7c01453. A trial that waits for a semaphore of an existing
process takes its timeout of 20 s.
