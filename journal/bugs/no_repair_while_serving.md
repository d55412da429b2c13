# Nothing was rebuilt while a finished job was served

**Found by** the storage tester, a model. Three of five disks were replaced, 30 s apart, and the output was lost.

**Cause.** Only agents rewrite objects, and none ran after the job.

**Fix.** Each serving machine with a storage node starts an agent without a worker (`agent/repair_node.py`). The registry keeps these
apart from the job's agents, so that none starts a launch or gets a rank. After an outcome, they get repairs, but no compaction or import.

**Tests.** `test_disks_are_rebuilt_while_a_finished_job_is_served` in the simulator, and `test_wiped_disks_are_rebuilt` with real
processes. The script holds.

**Cost.** One idle process on each serving machine. If only some machines serve, the data of the others is rebuilt on them after 15 s.
A job that is not served still exits with its repairs pending; they run when it is next served or resumed.
