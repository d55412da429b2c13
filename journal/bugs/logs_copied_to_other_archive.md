# `logs --copy-to` wrote one job's logs into another job's archive

**Found by** the tester of guards, a model. They were then printed as that job's.

**Cause.** The command read the archive's record, and did not compare its job.

**Fix.** It does. `archive --overwrite` with an unrelated job's checkpoint also deletes the earlier job's logs.

**Test.** `tests/cluster/tools/test_refusals.py` and `tests/cluster/tools/test_archived_logs.py`.

**Cost.** None.
