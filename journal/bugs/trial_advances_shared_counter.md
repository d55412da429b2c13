# A seek's trial advanced a counter in shared memory

**Found by** the client tester, a model.

**Symptom.** A collator counted in a `multiprocessing.Value`. The first recovery failed: `the batch of step 0 has other records`.

**Cause.** A fork shares such memory, so the failed trial changed the worker's counter. The value's digest also covered the
descriptor and offset of its memory, which differ between processes.

**Fix.** The trial replaces its shared memory and semaphores with copies. A shared value has a second digest without its
location. A cursor that lacks it is compared as before. [Large mappings](trial_writes_large_shared_memory.md) remain shared.

**Test.** `test_trial_shares_memory_only_with_its_children` and `test_counter_in_shared_memory_is_reproduced`.

**Cost.** Each trial copies up to 256 MiB, and a shared value is digested twice.
