# After `--from-archive`, the archived logs were out of order

**Found by** the tester of the operator's tools, a model. The newest lines were in the middle, and `worker.generation` fell from 3 to 1.

**Cause.** A new job started at generation 1, and logs are sorted by generation.

**Fix.** It continues the archive's number. That alone is not enough: the earlier job may have had more generations after its last copy. So each job
that continues an archive has its own log file there.

**Test.** `tests/cluster/tools/test_archived_logs.py`.

**Cost.** None.
