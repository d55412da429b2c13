# SIGTERM to more machines than the job had spares let them exit with its data

**Cause.** The job stopped, and a stop moved no data. Without the disks of 5 of 12 machines, 16 of 17 objects were lost.

**Fix.** The outcome waits until the other machines hold all data and a quorum. See [notices](../notices.md).

**Test.** `tests/simulation/test_notice_scenarios.py`, the seeds from 71,000,000, and `tests/cluster/acceptance/test_notice.py`.

**Cost.** Such a stop rewrites the retained objects. If that makes no progress, it takes two failure timeouts longer.
