# A changed object array or `datasets` table behind a `GeneratedDataset` was accepted

**Found by** the fixer of [the other tables](generated_dataset_table_change_accepted.md), a model. With only `--allow-change args`,
a resume continued with reordered records.

**Cause.** The function's digest had only the class of such a value.

**Fix.** It covers up to 1,024 elements of an object array or an extension array of pandas, and as many rows of a
`datasets.Dataset`. The rows follow its `select` or `shuffle`, and are read without its transform. A checkpoint that has the
earlier digest is compared by that.

**Test.** `test_generated_dataset_is_refused_only_if_its_table_has_changed` in `tests/unit/data/test_changed_input.py`.
`test_stored_function_digest_is_accepted_only_for_its_function` has digests that commit 7c01453 computed.

**Cost.** Each start reads these samples, and a job that has such a table computes both digests.

**Since then,** the digest and its tests [were deleted](generated_dataset_edit_accepted.md).
