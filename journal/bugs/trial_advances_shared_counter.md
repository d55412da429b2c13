Status: open

# A seek's trial advanced a counter in shared memory

**Found by** the client tester, a model.

**Symptom.** A collator counted in a `multiprocessing.Value`. The first recovery failed: `the batch of step 0 has other records`.

**Cause.** A fork shares such memory, so the failed trial changed the worker's counter. The value's digest also covered the
descriptor and offset of its memory, which differ between processes.

**Attempt.** The trial copied up to 256 MiB of shared memory. That [gave wrong records](trial_splits_shared_cache.md), and was
reverted. The digest is fixed: a shared value has a second one without its location. A cursor that lacks it is compared as before.

**Second attempt.** A resume skipped every seek if the cursor listed a changed shared value. The second test below passed. But a dataset whose `set_epoch`
writes a `multiprocessing.Value`, which is a common recipe, then read 67 batches again at step 67 instead of 5, and more as the job ages. The cursor does not
tell the two apart, so it was undone. Read-only pages in the trial were not built: the write would crash it while it holds the value's lock.

**Test.** `test_trial_shares_memory_only_with_its_children` and `test_counter_in_shared_memory_is_reproduced`, which are expected
to fail.
