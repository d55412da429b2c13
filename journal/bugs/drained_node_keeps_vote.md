# After a drain from three machines, one restart ended all commits

**Found by** the storage tester, a model. The drained machine was removed, and a restarted storage node could never be
confirmed.

**Cause.** The machine stayed the third voter, and was called drained anyway.

**Fix.** `drain` refuses to leave fewer than three storage nodes, and completes only once the vote is gone. After SIGTERM the
command exits, but says that its directory is needed, and `status` lists it in `needed_machines` until it is replaced.

**Test.** `test_third_storage_node_is_not_drained` and `test_machine_that_leaves_with_a_vote_is_needed_until_it_is_replaced`
in `tests/simulation/test_drain_scenarios.py`. The script holds, by the refusal.

**Cost.** One of three storage machines can be drained only after a fourth has joined. While one of three is away, the
restart of another still waits for it.
