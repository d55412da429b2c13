# One unreadable file ended all copies to the archive

**Found by** the tester of the archive fixes, a model. The store refused each GET of one old output file, as for a cold storage
class. Every copy failed, and the finished job exited 75. The [read-back](damaged_archive_object_is_reused.md) had caused this.

**Cause.** Only a missing file or a wrong digest counted as damage. Any other error failed the attempt.

**Fix.** A file that cannot be read is written again, provided that the copy's writer file can be read. An outage still only
fails the task.

**Test.** `tests/cluster/tools/test_archive_writers.py`: `test_file_that_the_store_cannot_read_is_not_intact_unless_the_whole_store_fails`.
The script holds.

**Cost.** A rank's output is uploaded again from its first unreadable file on, also after an error that outlasts two retries.
