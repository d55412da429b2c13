# A table that its function modifies in place was omitted from the digest

**Found by** the tester of the data fixes, a model. A `GeneratedDataset` clipped the rows that it read in place. With
only `--allow-change args`, a resume with another seed for the table exited 0 with other records. Commit 7c01453 refuses it.

**Cause.** [The fix for scratch tensors](scratch_tensor_refuses_extension.md) omitted each array that the first batch had changed.
An idempotent write changes an array on which the records still depend.

**Fix.** That fix is undone, with the cursor's `buffer_indexes`, which no release stored.

**Test.** `test_changed_table_is_refused_if_the_function_modifies_it_in_place` in `tests/unit/data/test_changed_input.py`.

**Cost.** An uninitialized buffer refuses an extension again.

**Since then,** the digest and its tests [were deleted](generated_dataset_edit_accepted.md).
