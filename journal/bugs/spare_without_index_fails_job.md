# An added file failed the job when all ranks moved

**Found by** the data tester, a model. The spare listed the directory again, and the resume was refused.

**Cause.** Only the caches of earlier ranks had the file list.

**Fix.** The launch's file list: see [early_recovery_adds_new_file](early_recovery_adds_new_file.md). A spare fetches it
from the leader.

**Test.** `tests/cluster/acceptance/test_launch_file_lists.py`, and `test_added_file_is_ignored_until_the_next_launch`.
The script holds.

**Cost.** Beyond 1 MiB of compressed lists, only digests are kept, and such a spare is refused if a file was added.
