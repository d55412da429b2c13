# `missing/../existing` bypassed `--overwrite`

**Found by** the tester of known cluster faults, a model. The command replaced an archive or an export.

**Cause.** The path listed as empty until a write created `missing`.

**Fix.** A local directory is resolved once, with `realpath`.

**Test.** `tests/unit/parts/test_external_directory.py`: `test_missing_parent_does_not_hide_the_files_of_a_destination`. The
script holds.

**Cost.** None.
