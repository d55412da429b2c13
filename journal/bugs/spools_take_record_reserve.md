# Temporary files took the reserve of the control record

**Found by** the tester of limits, a model, by reading.

**Symptom.** The file of a repair, a compaction or an archive copy could take the last 32 MiB of a disk, so that its node could not write the record. So could the leader's spooled manifests.

**Cause.** Only fragments checked the free space.

**Fix.** All three share that check. The task goes to another agent, and a manifest stays in memory.

**Cost.** One `statvfs` for each file.

**Test.** `tests/unit/agent/test_spool_reserve.py`.
