# A `ProcessPoolExecutor` blocked a seek's trial

**Found by** the client tester, a model.

**Symptom.** A job whose dataset had a process pool stayed at `verifying the loader's position`. Six recoveries took over 130 s.

**Cause.** The trial detaches the pool's pipes. The pool's thread then died of an `EOFError`, and each trial waited for its
timeout of 20 s. The trial also shared the pool's locks with the worker, and could be killed while it held one.

**Fix.** The death of that thread ends the trial, with the result of a timeout. The trial has
its own queue semaphores. A pool whose thread ran before the fork still takes the timeout.

**Test.** `test_trial_ends_when_an_inherited_process_pool_fails` and `test_trial_leaves_the_queue_locks_of_its_parent_released`.

**Cost.** None.
