Status: closed

# An object array of temporary paths refuses an extension

**Found by** the tester of the data fixes, a model. A `GeneratedDataset`'s function named paths in a directory that each
launch creates, and the refusal asked for `--allow-change dataset`. Release 0.3.0 and commit 7c01453 pass.

**Cause.** [The digest](generated_dataset_object_table_accepted.md) covers the elements of object arrays, as it covers those of lists.

**Why it stayed open.** No fix was attempted: the strings do not show whether other paths hold the same records. The earlier bug was
worse, because it continued with other records silently.

**Fix.** The digest is deleted. After a change of code or arguments, a `GeneratedDataset` needs a `version` or
`--allow-change dataset`.

**Test.** `test_version_confirms_a_generated_dataset`.
