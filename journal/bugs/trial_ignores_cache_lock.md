# A seek's trial wrote to a shared cache without its lock

**Found by** the tester of the last changes, a model.

**Symptom.** A dataset cached records in shared memory under a `multiprocessing.Lock`, and a thread preloaded them. A resume
committed wrong records and exited 0, or raised `MismatchError`. Commit 7c01453 passes.

**Cause.** The trial [copied all semaphores](trial_deadlocks_process_pool.md), but shared the memory that they protect.

**Fix.** The trial copies only the semaphores of `multiprocessing` queues, whose pipes it also detaches.

**Test.** `test_trial_cannot_acquire_a_lock_that_its_parent_holds`.

**Cost.** Each trial scans the objects of the garbage collector once, and [can leave a lock acquired](trial_leaves_lock_acquired.md).
