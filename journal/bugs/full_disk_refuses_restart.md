# `node` exits on a full disk, so the job stays down after the space is freed

**Found by** the tester of the core, a model.

**Trigger.** Five machines are killed, another program fills two of the disks, and all five restart. The space is freed 10 s later.

**Symptom.** Both commands exit 1 with `error: [Errno 28] No space left on device`, which names no path. The others wait for a quorum, and advise
`--accept-bare-majority`.

**Cause.** (by reading): `launch/plan.py` writes a new lease file (`reader/lease.py`) and `launch.json` before any node starts, and does not retry.
`write_job_id` tolerates the same error.

**Fix.** An empty lease file holds its number, and a machine starts with its earlier `launch.json`. Each renewal of the lease tries to write both. Its
storage node reports the full disk.

**Test.** `test_machine_starts_on_a_full_disk_and_writes_its_files_later`. The script holds.

**Cost.** Until then, another host that shares the directory takes the lease for expired.

**Left.** A local `run`, and a disk that cannot create even an empty file, still exit 1. The error names the path.
