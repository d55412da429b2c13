Status: open

# An uninitialized tensor behind a `GeneratedDataset` refuses an extension

**Found by** the tester of the last client fixes, a model. The function named a `torch.empty` tensor of over 1 MiB, and the refusal asked for
`--allow-change dataset`. Release 0.3.0 passes.

**Cause.** [The digest](generated_dataset_table_change_accepted.md) samples each tensor that the function names, whether or not it reads the contents.

**Why it is open.** No fix was attempted: a buffer cannot be told from a table. The earlier bug was worse, because it skipped records silently.

**Test.** `test_contents_of_a_scratch_tensor_may_change`, which is expected to fail.
