# A storage node took any `stat` error for a wipe

**Found by** a reader of the code, a model.

**Cause.** `os.path.isdir` is false after `EIO` too. The node then restarted instead of reporting its faulty disk, and writers did not avoid it.

**Fix.** Only `ENOENT` and `ENOTDIR` count.

**Test.** `test_only_a_missing_directory_is_a_wipe`.

**Cost.** None.
