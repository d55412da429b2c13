Status: open

# A seek's trial advanced a counter in shared memory

**Found by** the client tester, a model.

**Symptom.** A collator counted in a `multiprocessing.Value`. The first recovery failed: `the batch of step 0 has other records`.

**Cause.** A fork shares such memory, so the failed trial changed the worker's counter. The value's digest also covered the
descriptor and offset of its memory, which differ between processes.

**Attempt.** The trial copied up to 256 MiB of shared memory. That [gave wrong records](trial_splits_shared_cache.md), and was
reverted. The digest is fixed: a shared value has a second one without its location. A cursor that lacks it is compared as before.

**Test.** `test_trial_shares_memory_only_with_its_children` and `test_counter_in_shared_memory_is_reproduced`, which are expected
to fail.
