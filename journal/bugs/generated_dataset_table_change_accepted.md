Status: closed

# A changed table behind a `GeneratedDataset` was accepted

**Found by** the tester of datasets and output, a model. An argument reordered a DataFrame. With only `--allow-change args`,
one epoch applied 302 distinct records of 400.

**Cause.** The [function's digest](generated_dataset_edit_accepted.md) had only the class of a table, and the shape of a tensor
over 1 MiB.

**First fix.** It covers up to 1,024 rows of a table or column of pandas, Polars or pyarrow, and 1 MiB of a tensor's elements.

**It did not cover.** The unsampled rows, and the tables of other libraries, except for those of
[a later fix](generated_dataset_object_table_accepted.md). Polars has no test.

**Its cost.** Each start reads these samples. A change of a column that the function does not read needs `--allow-change dataset` too.

**Fix.** The digest is deleted. After a change of code or arguments, a `GeneratedDataset` needs a `version` or
`--allow-change dataset`.

**Test.** `test_changed_program_must_confirm_a_generated_dataset`.
