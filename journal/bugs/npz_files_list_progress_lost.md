# Progress in the `files` list of an open `.npz` file was lost

**Found by** the tester of the data fixes, a model. Steps read `archive[archive.files.pop(0)]`. After a worker was killed,
the job read the first arrays again and exited 0. Release 0.3.0 and commit 7c01453 refuse the recovery.

**Cause.** [The digest of an open archive](open_npz_named_as_changed.md) covered only its members and its password.

**Fix.** It covers `files` too. The digests that checkpoints store are unchanged.

**Test.** `test_open_npz_file_is_named_if_its_files_list_changes` in `tests/unit/state/test_hidden_progress.py`.

**Cost.** None.
