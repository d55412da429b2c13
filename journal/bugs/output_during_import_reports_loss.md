# `output` called an object that was being imported damaged

**Found by** the core tester, a model. It exited 1 with `damaged beyond repair`.

**Cause.** An object without holders was downloaded like any other.

**Fix.** Every read of one says that the import has not finished, and `--follow` waits for it.

**Test.** `tests/unit/reader/test_changed_source.py` (`test_follow_waits_for_the_end_of_an_import`) and
`tests/cluster/tools/test_archive_command.py`. The script holds.

**Cost.** None.
