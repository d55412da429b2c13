# A checkpoint committed onto a machine after `drain` had exited 0

**Found by** the tester of the known cluster issues, a model. The drain ran between the upload and the commit.

**Cause.** Only the committed record was consulted.

**Fix.** A drain waits for the uploads and repairs that began before it. An agent can still start an upload just before it
learns of the drain, so an attempt with a fragment on a drained node is aborted. Aborting every such attempt instead of
waiting would repeat an interval if it is a milestone.

**Test.** `test_drain_waits_for_the_upload_that_has_fragments_on_the_machine` and
`test_attempt_that_missed_the_drain_commits_nothing_on_the_machine` in `tests/simulation/test_drain_scenarios.py`. The script
holds.

**Cost.** A drain may wait for one more upload and step.
