# A job was created from the archive as it was when the first host's command started

**Found by** the tester of the operator's tools, a model. The old job made its last copy while the new machines were starting. The new job began 100
steps earlier, and all its copies were refused.

**Cause.** The coordinator read the archive once, at its start.

**Fix.** It reads the archive, and its owner, again once it could create the job.

**Test.** `test_job_is_created_from_the_archive_as_it_is_once_all_machines_are_up`.

**Cost.** One more read of the record and one more listing before the creation.
