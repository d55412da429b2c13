# An object array of token lists hid a changed seed

**Found by** the tester of the data fixes, a model. A `GeneratedDataset`'s function named 1,000 lists of 100 tokens, and
called a function that read `args.seed`. With only `--allow-change args`, another seed was accepted. Commit 7c01453 refuses it.

**Cause.** [The array's elements](generated_dataset_object_table_accepted.md) used up the limit of 50,000 values in the digest's
breadth-first traversal, so deeper values were omitted.

**Fix.** The first traversal is that of 7c01453 again. A second one, with its own limit, covers that digest and the object
tables' elements. So each change that 7c01453 detects is detected.

**Test.** `test_large_object_array_does_not_hide_a_changed_setting` in `tests/unit/data/test_changed_input.py`.

**Cost.** None. The object tables share the second limit.

**Since then,** the digest and its tests [were deleted](generated_dataset_edit_accepted.md).
