Status: open

# An interrupted creation excludes the only node that stored its record

**Found by** the history tester, a model, and reproduced in the simulator. All machines crash when one node has synced the first
record. They restart with `--create`, and that node is late. The others create the job again, and ignore it from then on.

**Cause.** Each creation draws a job id, and a storage node belongs to the first id that it stores.

**Why it is not fixed.** The node's disk has the same bytes if the other founders did commit that record, and their job is
only unreachable. A node that gave up such a record for another job would remove a vote from a job that may have checkpoints.
Only the other founders could prove that the first creation has failed, which needs a protocol between two jobs. No data is
lost, `redundancy` does not count the node, and it joins once its directory is emptied.

**Attempt.** Each founder stored the proposed job id and the list of founders with its promise. A creation reused that id if a majority of those
founders had no record. The expected failure then passed, and so did the other creation scenarios. The change was not kept, because it can delete
checkpoints. In the simulator, two of three founders committed step 4, and one of them was restored to an image from before its first write. With
the lagging founder and a new node, it created the job again under the same id. The remaining founder returned and deleted all 8 of its fragments.
Without the change it keeps them.

**Test.** `test_only_holder_of_an_interrupted_creation_joins_the_next_one` in `tests/simulation/test_creation_scenarios.py`
is an expected failure unless the disk is emptied.
