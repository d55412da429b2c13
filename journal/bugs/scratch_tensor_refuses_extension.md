Status: closed

# An uninitialized tensor behind a `GeneratedDataset` refuses an extension

**Found by** the tester of the last client fixes, a model. The function named a `torch.empty` tensor of over 1 MiB, and the refusal asked for
`--allow-change dataset`. Release 0.3.0 passes.

**Cause.** [The digest](generated_dataset_table_change_accepted.md) samples each tensor that the function names, whether or not it reads the contents.

**Attempt.** Commit ee4cf2d sampled the arrays again after the first batch, listed the changed ones in the cursor, and omitted
them from the digest. That fixed this case, but [accepted a changed table](normalized_table_taken_for_buffer.md). It was undone
before any release, because a wrong result is worse than a refusal.

**Fix.** The digest is deleted. After a change of code or arguments, a `GeneratedDataset` needs a `version` or
`--allow-change dataset`.

**Test.** `test_version_confirms_a_generated_dataset`.
