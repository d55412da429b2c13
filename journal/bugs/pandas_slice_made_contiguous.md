# A restore made a slice of a DataFrame contiguous

**Found by** the worker tester, a model. `table.iloc[100:].mean(axis=None)` had other bits after a recovery.

**Cause.** `build_object` deep-copied its parts, because copy-on-write would not know that two restored tables share memory.

**Fix.** The snapshot numbers each block's and index's list of users (`codec/copy_on_write.py`), and the restore links them
again in place of the copy. Earlier snapshots lack the numbers and are copied as before.

**Test.** `test_slice_of_a_table_keeps_its_layout` in `tests/unit/state/test_reductions.py`. The script holds.

**Cost.** None. A restore copies less.
