# A changed table behind a `GeneratedDataset` was accepted

**Found by** the tester of datasets and output, a model. An argument reordered a DataFrame. With only `--allow-change args`,
one epoch applied 302 distinct records of 400.

**Cause.** The [function's digest](generated_dataset_edit_accepted.md) had only the class of a table, and the shape of a tensor
over 1 MiB.

**Fix.** It covers up to 1,024 rows of a table or column of pandas, Polars or pyarrow, and 1 MiB of a tensor's elements.

**Not covered.** The unsampled rows, and the tables of other libraries, except for those of
[a later fix](generated_dataset_object_table_accepted.md). Polars has no test.

**Test.** `test_generated_dataset_is_refused_only_if_its_table_has_changed`. The tester's script passes.

**Cost.** Each start reads these samples. A change of a column that the function does not read needs `--allow-change dataset` too.
