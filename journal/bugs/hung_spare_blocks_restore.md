# A recovery never ended if the spare's disk hung

**Found by** the tester of the core, a model.

**Symptom.** A rank went to the spare whose `disk_error` was known, although a healthy one was idle. With snapshots on the disk, its download then blocked for good. With a file dataset, the index cache blocked it for 5 minutes.

**Cause.** The assignment and the repairs ignored `disk_error`, and the download created its temporary file without a timeout.

**Fix.** Such a machine keeps its rank [unless a spare is left](hung_index_cache_blocks_recovery.md), but is the last to get another one or a repair. The download creates the file in the thread of the snapshot files, which has a timeout, and otherwise decodes in memory.

**Cost.** That download then needs memory for its parity, as with a full disk. A disk that begins to hang after the file exists still blocks it.

**Tests.** `test_spare_with_a_hung_disk_gets_neither_a_rank_nor_a_repair` in `tests/simulation/test_repair_scenarios.py`, and `test_bounded_restore_decodes_in_memory_if_the_disk_hangs` in `tests/unit/agent/test_agent_memory.py`.
