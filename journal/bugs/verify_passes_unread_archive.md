# `verify` passed an archive without reading it

**Found by** the tester of known cluster faults, a model. It printed `verified 0 objects` and exited 0.

**Cause.** It dropped the objects that the job had pruned meanwhile, and never read their replacements.

**Fix.** It reads the replacements, and the whole new record if its newest checkpoint is gone. After 20 rounds it exits 75.

**Test.** `tests/unit/reader/test_changed_source.py`: `test_verify_reads_the_objects_that_replace_pruned_ones`. The script
holds.

**Cost.** The additional reads.
