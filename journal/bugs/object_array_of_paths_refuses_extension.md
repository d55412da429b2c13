Status: open

# An object array of temporary paths refuses an extension

**Found by** the tester of the data fixes, a model. A `GeneratedDataset`'s function named paths in a directory that each
launch creates, and the refusal asked for `--allow-change dataset`. Release 0.3.0 and commit 7c01453 pass.

**Cause.** [The digest](generated_dataset_object_table_accepted.md) covers the elements of object arrays, as it covers those of lists.

**Why it is open.** No fix was attempted: the strings do not show whether other paths hold the same records. The earlier bug was
worse, because it continued with other records silently.

**Test.** `test_directory_in_an_object_array_of_paths_may_change` in `tests/unit/data/test_changed_input.py`, which is expected to fail.
