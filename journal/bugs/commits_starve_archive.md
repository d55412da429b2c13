# Commits starved the archive

**Found by** the scale tester, a model. With a slow store, every copy failed and called intact output damaged beyond repair.

**Cause.** A task named a rank's last output segment, which the next commit replaced and deleted.

**Fix.** While a copy runs, a write that retires one of its sources lists the key in `archive.source_keys`, and garbage
collection skips it. That covers repair and compaction too. Reading the sources before the first request to the store was
rejected, because it only shortens the race.

**Test.** `tests/simulation/test_archive_integrity.py`: `test_commits_do_not_delete_the_output_that_a_slow_copy_reads`. The
script holds.

**Cost.** About two keys for each rank in the record during a copy, and those objects stay on disk for a task's duration. Not
measured.
