# A hung disk kept its vote and counted as redundancy

**Found by** the storage tester, a model. Three disks of eight hung, one after another. `status` showed redundancy 2 each time,
and the output was lost when the machines were replaced.

**Cause.** A node set `disk_error` only when a write returned. Its heartbeats did not depend on the disk.

**Fix.** `storage/disk_health.py` reports an error once a write of the record, or a probe, has not succeeded for four failure
timeouts. The probe reads the start of `control` from the device once in a failure timeout, so an idle node or a witness notices
too. It also opens each fragment that a check is reading: that check has a low priority, so its own delay proves nothing. Pauses
of the process are not counted, and a slow disk gets twice its last duration in addition. Downloads ask a node with a disk error last.

**Tests.** `test_disk_without_progress_loses_its_vote_and_its_data_is_rebuilt` in the simulator fails without the timeout.
`test_pause_during_a_write_is_no_disk_error` and `test_job_finishes_although_every_sync_is_slow` show that healthy jobs go on.
`test_node_whose_reads_hang_loses_its_vote_until_they_return` uses real processes. The script holds.

**Cost.** One read of a block every 5 s on each node. A disk that stalls for more than 20 s has its data rebuilt elsewhere.
