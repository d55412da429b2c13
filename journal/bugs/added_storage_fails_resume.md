# Added storage machines that started first made a resume report intact data as lost

**Found by** the history tester, a model. The workers had every coordinator, and three new storage machines started before the three old ones.

**Cause.** The loss was concluded from the absence of a record on the storage nodes, although the witnesses had one.

**Fix.** If a witness has a record, the data is lost only if each of its voters has returned with an empty disk. Otherwise the status names those that it
waits for. Without any record, the message says that the job's machines may not have started.

**Test.** `test_added_storage_machines_wait_for_those_that_the_witnesses_name` in `tests/simulation/test_creation_scenarios.py`. The script holds.

**Cost.** If the storage machines are gone for good and their replacements have other names, the launch waits instead of failing.
