# An agent failed the next launch with an old replay mismatch

**Found by** the history tester, a model. The agent had outlived the launch that failed its replay check.

**Cause.** An agent kept a replay failure for ever, so that a failover could not lose it, and the leader accepted one from
any generation.

**Fix.** The failure ends with its launch. The leader ignores an older one, and the agent drops it once the next launch
has assigned its ranks. Until then it still bars a commit of the old launch's local snapshots.

**Test.** `test_surviving_agent_does_not_fail_the_next_launch_with_its_replay_mismatch` in
`tests/simulation/test_launch_scenarios.py`.

**Cost.** One more integer in each directive to an agent.
