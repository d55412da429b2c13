Status: open

# Milestones fill the disks, and the job never commits again

**Found by** the limits tester, a model.

**Trigger.** `--milestone-steps` without an archive (or with a failing one), and either one machine with a larger disk, or (`--shared`) the documented
`--dir 'runs/{host}'` on one shared file system.

**Symptom.** None is skipped. Four of five disks (or the shared one) fill, every upload fails with `fewer than 3 storage nodes accept fragments`, and
the job repeats the milestone's interval without end. It stays at step 360 of 600 until an operator unpins milestones.

**Cause.** `_has_capacity` in `coordinator/checkpoint/retention.py` compares the total size with the *sum* of the hosts' capacities. A node holds at
most one fragment of an object, so a large disk's excess is unusable. On a shared file system, each host reports the same free bytes, which count N
times.

**Elsewhere.** `plan_spare_storage` uses the same capacities. One node that reports 0 disables the check.

**Test.** `tests/known_bugs/limits/milestones_fill_smaller_disks.py`, an expected failure. No fix has been tried.
