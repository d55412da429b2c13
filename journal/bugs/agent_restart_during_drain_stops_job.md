# An agent's restart during another machine's drain stopped the job

**Found by** the recovery tester, a model. The outcome `stopped` committed although the agent was back at once.

**Cause.** A shortage was judged from the processes that were connected in that tick.

**Fix.** A node that exited in the last 3 T counts as remaining, unless its own machine is leaving. A coordinator that has
just started also trusts the recorded drains for one T.

**Test.** `test_restart_of_an_agent_during_a_forced_drain_does_not_stop_the_job` in
`tests/simulation/test_drain_scenarios.py`. The script holds.

**Cost.** If the node does not return, the stop comes up to 3 T later, or the drain has completed and the job waits for a
node.
