# A restored DataFrame took another block layout

**Found by** the worker tester, a model. With a column alive, a write splits the table's block. After a restore it wrote in
place, and row sums had other bits.

**Cause.** No copy-on-write references were restored.

**Fix.** References between values in `state` are restored (see `pandas_slice_made_contiguous.md`). A snapshot also stores
which locals of a step share a block. A resume binds each to a placeholder that uses the same block, so the reference ends
when the job rebinds the local, as it would have (`state/variables/block_users.py`). No value of a variable is saved.

An entry in pandas' list of users that asks whether the local is bound failed: pandas accepts only weak references there.
Digesting by column would hide the row sums that do differ.

**Refusal.** Any other holder has a value of its own in the new process, which a placeholder must not replace. A snapshot names
the entry of `state` with such a block as `state/KEY<layout>`.

**Test.** The two `test_write_splits_a_block_...` tests in `tests/unit/state/test_reductions.py`, and
`test_column_in_a_listed_container_names_the_block_layout` in `tests/unit/state/test_named_state.py`.

**Cost.** A job that keeps a slice of a constant table in `state`, and only reads it, must list that name. A placeholder counts as bound in `locals()`.
