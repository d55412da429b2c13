# A paused writer left a stale record

**Found by** the tester of known cluster faults, a model. A record of an older generation stayed beside the current one.

**Cause.** A fenced writer did not remove its record.

**Fix.** It deletes its record if a higher one exists. With only a higher writer file it must not, because that copy may
build on it, and prunes it afterwards.

**Test.** `tests/cluster/tools/test_archive_writers.py`:
`test_writer_that_pauses_before_its_record_prunes_nothing_that_is_reused`. The script holds.

**Cost.** None.
