# After a transient link failure, each recovery assigned a rank to a machine whose steps hang

**Found by** the history tester, a model. Three ranks ran on two machines with two agents each, and steps hung on a third. After one failure of the
link between the first two, three generations in a row used the third, and no step ran in 75 s. No data is lost. The fix of
[machine_link_tracked_per_agent](machine_link_tracked_per_agent.md) caused it.

**Cause.** To avoid the link of the machines, the assignment replaced the evicted agent with the other agent of its machine.

**Fix.** An assignment that follows an eviction avoids only links of agents, which have failed themselves.

**Test.** `test_link_between_machines_does_not_keep_a_rank_on_the_machine_of_an_evicted_agent`. In the tester's model of 4,152 clusters, the fix
removes all 29 such livelocks and adds none.

**Cost.** If the link is still broken, that assignment may use it and fail. One cluster of the model takes 9 recoveries instead of 3.

**Remaining lead**, seen only in that model. Four clusters with a permanent cut and a spare machine whose steps always raise (such as `aabbccddee`,
7 workers, cut `a`-`c`) find no assignment in 24 recoveries. They took 9 or 10 before links of machines were recorded.
