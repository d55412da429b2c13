Status: fixed

# A recovery blocks on the index cache of a spare whose disk hangs

**Found by** the tester of the core, a model.

**Symptom.** A job with a file dataset lost a machine, and its rank went to a spare whose disk hung. The job was `recovering` without a message for
305 s, until the start-up timeout. By reading, the rank then returns to the only spare, with timeouts of 20 and 80 minutes.

**Cause.** The worker writes the disposable index cache synchronously (`_share_cached_index` in `data/index/index_exchange.py`), which handles errors,
but not a stall.

**Partial fix.** Such a spare is [the last to get a rank](hung_spare_blocks_restore.md). No fix of the write has been tried.

**Fix.** One thread makes all changes of the cache, in order (`data/index/cache_writes.py`). A rank waits 10 s for a change, and for no further one
until the disk has caught up.

**Test.** `test_dataset_opens_while_the_writes_to_its_cache_hang`. The script holds.

**Cost.** Such a spare scans the files or gets the index from a peer. A read of the cache that hangs still blocks the rank.
