Status: open for a lock that the trial holds for over 5 s after its check, or when it crashes or times out.

# A seek's trial can leave a dataset's lock acquired

**Found by** the tester of the last changes, a model.

**Symptom.** A `multiprocessing` lock that the trial holds at its end stays acquired in the worker, as in 7c01453. `stepmark check` showed it with
a dataset whose first read starts a process that holds the lock for 20 ms in a loop.

**Cause.** The trial and its children are killed, which releases no semaphore.

**Attempt.** The trial copied all semaphores. That [gave wrong records](trial_ignores_cache_lock.md), so it copies only those of queues.

**Fix, in part.** If the trial has other threads or children after its check, the worker acquires its own `Lock` and `RLock` objects before they are killed,
and releases them afterwards. So no critical section is interrupted. That `stepmark check` now passes.

**Left.** A holder that never releases its lock, and a `Semaphore`, whose holders cannot be excluded by one acquisition. Releasing a dead holder's lock
would expose half-written data, so it could turn a blocked resume into a wrong one.

**Test.** `test_trial_is_killed_outside_the_critical_sections_of_its_tasks`. `test_trial_leaves_the_locks_of_its_parent_released` is expected to fail.

**Cost.** Such a trial waits for the current critical sections, and 5 s for each of the worker's locks that a process keeps.
