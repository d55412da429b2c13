Status: open

# `node` exits on a full disk, so the job stays down after the space is freed

**Found by** the tester of the core, a model.

**Trigger.** Five machines are killed, another program fills two of the disks, and all five restart. The space is freed 10 s later.

**Symptom.** Both commands exit 1 with `error: [Errno 28] No space left on device`, which names no path. The others wait for a quorum, and advise
`--accept-bare-majority`.

**Cause.** (by reading): `launch/plan.py` writes a new lease file (`reader/lease.py`) and `launch.json` before any node starts, and does not retry.
`write_job_id` tolerates the same error.

**Test.** `tests/known_bugs/disks/full_disk_refuses_restart.py`, an expected failure. No fix has been tried.
