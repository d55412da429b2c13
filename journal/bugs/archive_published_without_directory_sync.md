# An archive was published without a sync of `objects/`

**Found by** the tester of known cluster faults, a model. Every `fsync` of that directory failed, and the job exited 0.

**Cause.** A retry reused the files that had been renamed before the failed sync.

**Fix.** `publish_copy` syncs `objects/` and its parent before it writes the record.

**Test.** `tests/cluster/tools/test_archive_writers.py`: `test_record_is_not_published_until_the_object_directory_is_synced`.
The script holds.

**Cost.** Two `fsync` calls for each copy.
