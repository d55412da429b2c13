Status: open

# A seek's trial writes to large shared memory and to mapped files

**Found by** the fixer of [trial_advances_shared_counter](trial_advances_shared_counter.md), a model.

**Cause.** The trial copies only the smallest shared mappings, up to 256 MiB in all, because a copy of a shared dataset could
exhaust the memory. Mapped files and explicitly named `SharedMemory` stay shared: a cache could otherwise mark an entry as
written in another file, while the entry is lost with the copy.

**Attempt.** None beyond that bounded copy.

**Test.** `test_trial_shares_memory_only_with_its_children[large mapping]`, which is expected to fail.
