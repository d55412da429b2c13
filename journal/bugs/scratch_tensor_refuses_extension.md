Status: open

# An uninitialized tensor behind a `GeneratedDataset` refuses an extension

**Found by** the tester of the last client fixes, a model. The function named a `torch.empty` tensor of over 1 MiB, and the refusal asked for
`--allow-change dataset`. Release 0.3.0 passes.

**Cause.** [The digest](generated_dataset_table_change_accepted.md) samples each tensor that the function names, whether or not it reads the contents.

**Attempt.** Commit ee4cf2d sampled the arrays again after the first batch, listed the changed ones in the cursor, and omitted
them from the digest. That fixed this case, but [accepted a changed table](normalized_table_taken_for_buffer.md). It was undone
before any release, because a wrong result is worse than a refusal.

**Test.** `test_contents_of_a_scratch_tensor_may_change` in `tests/unit/data/test_changed_input.py`, which is expected to fail.
