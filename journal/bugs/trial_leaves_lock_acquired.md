Status: open

# A seek's trial can leave a dataset's lock acquired

**Found by** the tester of the last changes, a model.

**Symptom.** A `multiprocessing` lock that the trial holds at its end stays acquired in the worker, as in 7c01453.

**Cause.** The trial and its children are killed, which releases no semaphore.

**Attempt.** The trial copied all semaphores. That [gave wrong records](trial_ignores_cache_lock.md), so it copies only those of queues.

**Test.** `test_trial_leaves_the_locks_of_its_parent_released`, which is expected to fail.
