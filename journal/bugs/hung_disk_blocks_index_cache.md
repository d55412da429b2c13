Status: open if the machine is the only spare

# A recovery blocks on the index cache of a spare whose disk hangs

**Found by** the tester of the core, a model.

**Symptom.** A job with a file dataset lost a machine, and its rank went to a spare whose disk hung. The job was `recovering` without a message for
305 s, until the start-up timeout. By reading, the rank then returns to the only spare, with timeouts of 20 and 80 minutes.

**Cause.** The worker writes the disposable index cache synchronously (`_share_cached_index` in `data/index/index_exchange.py`), which handles errors,
but not a stall.

**Partial fix.** Such a spare is [the last to get a rank](hung_spare_blocks_restore.md). No fix of the write has been tried.

**Test.** `tests/known_bugs/disks/hung_disk_blocks_index_cache.py`, an expected failure.
