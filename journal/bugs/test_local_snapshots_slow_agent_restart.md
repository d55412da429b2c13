# A recovery gave up complete local snapshots on a busy machine

**Found by** a run of the suite at a load of about 100: `test_sets_outlive_the_worker_the_agent_and_the_leader[3]` resumed from step 7,
although a local snapshot of step 16 was complete.

**Cause.** With a spare, the leader waited only half a failure timeout for a killed agent, and a busy machine needs longer to start one.
This was inferred from the steps in the failure and reproduced in the simulator, not on a loaded host.

**Fix.** The leader waits for up to four failure timeouts if the agent closed its connection and its launcher still runs other
processes. A silent or dead machine adds no wait.

**Test.** `test_local_snapshots_wait_for_an_agent_only_while_its_launcher_lives` in the simulator fails without it.

**Cost.** If a live launcher cannot start its agent, the spare takes over up to 17.5 s later.
