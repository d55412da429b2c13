Status: open for a column in a global, a container or a variable that is bound before the loop.

# A restored DataFrame took another block layout

**Found by** the worker tester, a model. With a column alive, a write splits the table's block. After a restore it wrote in
place, and row sums had other bits.

**Cause.** No copy-on-write references were restored.

**Fix.** References between values in `state` are restored (see `pandas_slice_made_contiguous.md`). A snapshot also stores
which locals of a step share a block. A resume binds each to a placeholder that uses the same block, so the reference ends
when the job rebinds the local, as it would have (`state/variables/block_users.py`). No value of a variable is saved.

An entry in pandas' list of users that asks whether the local is bound failed: pandas accepts only weak references there.
Digesting by column would hide the row sums that do differ.

**Left.** Any other holder has a value of its own in the new process, which a placeholder must not replace.

**Test.** The two `test_write_splits_a_block_...` tests in `tests/unit/state/test_reductions.py`. The script holds.
`test_known_issues.py` shows the rest.

**Cost.** A snapshot with a pandas value reads the locals once more; not measured. Such a local counts as bound in `locals()`.
