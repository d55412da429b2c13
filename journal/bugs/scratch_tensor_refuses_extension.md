Status: open for a buffer that the first batch leaves unchanged.

# An uninitialized tensor behind a `GeneratedDataset` refused an extension

**Found by** the tester of the last client fixes, a model. The function named a `torch.empty` tensor of over 1 MiB, and the refusal asked for
`--allow-change dataset`. Release 0.3.0 passes.

**Cause.** [The digest](generated_dataset_table_change_accepted.md) sampled each tensor that the function names, whether or not it reads the contents.

**Fix.** The function is pure, so its result cannot depend on an array that it overwrites. After its first batch, a process
samples the arrays again. The cursor lists the changed ones in `buffer_indexes`, and its digest omits them.

**Left.** Until a batch has changed a buffer, it cannot be told from a table.

**Test.** `test_contents_of_a_scratch_tensor_may_change` in `tests/unit/data/test_changed_input.py`, and the expected failure after it.

**Cost.** Each start reads the samples twice. An array that is partly a table and partly a buffer is not compared. The cursor
has one more optional field.
