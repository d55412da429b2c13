# `status` called data unreadable while a finished job's nodes exited

**Found by** the tester of the listed leads, a model. It polled `status --join` across the job's end.

**Cause.** Storage nodes exit before the coordinators, and the leader cannot tell that from their loss.

**Fix.** For a finished or stopped job, the line says that the running nodes lack some data, and that others may have exited.

**Test.** `tests/unit/cli/test_redundancy_line.py`.

**Cost.** None. Only the text changed: `redundancy` in JSON and in the metrics is still negative then, so that a served job's real loss shows.
