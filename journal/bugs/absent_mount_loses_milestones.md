# Milestones were released into an empty mount point

**Found by** the archive tester, a model. The job started a new archive below an absent mount, and exited 0.

**Cause.** A missing or older record was accepted as the base of a copy.

**Fix.** `archive.published_sequence` names the last published record. A copy that finds none as new fails before it writes
anything, and is retried on other agents. A record of 0.3.0 proves only that some record exists.

**Test.** `tests/simulation/test_archive_integrity.py`: `test_store_without_the_last_copy_releases_no_milestone`. The script
holds.

**Cost.** A job cannot refill an emptied URL, and needs another. One more read of the record for each copy.
