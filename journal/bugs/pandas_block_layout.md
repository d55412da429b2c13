Status: open for a column in a variable outside `state`.

# A restored DataFrame took another block layout

**Found by** the worker tester, a model. With a column alive, a write splits the table's block. After a restore it wrote in
place, and row sums had other bits.

**Cause.** No copy-on-write references were restored.

**Fix.** References between values in `state` are restored (see `pandas_slice_made_contiguous.md`). A column that only a
variable outside `state` holds is not saved, so its reference cannot be restored: when the variable is next rebound is
unknown. Digesting by column would end the false replay failure, but would also hide the row sums that do differ, so the
digest is unchanged.

**Test.** `test_write_splits_a_block_that_a_column_in_the_state_shares` in `tests/unit/state/test_reductions.py`. The
script's first case holds, and its second still fails.

**Cost.** None.
