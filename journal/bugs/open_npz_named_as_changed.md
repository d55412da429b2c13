# An open `.npz` file was named as a changed variable

**Found by** a tester, a model. A step had only read an array from it, and the recovery was refused.

**Cause.** The check of variables compares the offset of each input file. A ZIP archive seeks before each read, so its offset is no progress.

**Fix.** An `NpzFile` or a `ZipFile` that is open for reading counts by the names and CRCs of its members. An open member still has a position.

**Test.** `test_open_zip_file_is_not_named_but_its_open_member_is` in `tests/unit/state/test_hidden_progress.py`.

**Cost.** The digests that checkpoints store are unchanged, so each start reads such a variable once more for each of them.
