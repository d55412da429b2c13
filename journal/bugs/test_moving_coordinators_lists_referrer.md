# A test restarted a machine with only itself in `--join`

**Found by** CI on a slow host. `test_first_hosts_are_replaced_in_turn_and_their_empty_replacements_join` timed out while it waited for four coordinators.

**Cause.** The test was wrong, and the job was healthy. It restarts the one machine without a coordinator, the referrer, with the `--join` of its last round,
which names only machine 5. The leader replaces a lost coordinator after 6 s and prefers a machine without a rank, so it usually chooses the new machine.
If machine 5 takes longer to start, the leader appoints another one, and machine 5 may end up as the referrer. After its restart it is then the first host of its own `--join`,
and runs a coordinator, as the manual says. The job has five: that one, the leader, and the three replacements.
The test then timed out, or matched the moment at which four of the five were up, and failed its next assertion.

The lines "waiting for storage nodes" in machine 5's log came from that coordinator before it had heard the leader. Generation 5 followed from the kill of the referrer, which had a rank.

**Fix.** If machine 5 is the referrer, it restarts with machine 4 in `--join`. A timeout of `Machines.wait_for_status` now prints the last status.

**Test.** Before the fix, 1 of 8 runs failed on overloaded cores, with those five coordinators and a redundancy of 2 in its last status.
A copy that starts machine 5 only after the leader has appointed another machine failed in 2 of 2 runs. It passes now, also with machine 5 as the referrer.

**Cost.** None. The product is unchanged.
