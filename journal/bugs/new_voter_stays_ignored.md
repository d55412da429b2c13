# A node that restarted just before it became a voter is ignored as replaced

**Found by** the tester of the voter fixes, a model, by reading. A fixer, a model, reproduced it in the simulator; it was not run on real processes.
A confirmed node that is no member yet restarts, unseen by a standby. The leader confirms the new process and dies. The standby is elected within T,
and makes the node a voter. The node is then ignored until it restarts, or loses its vote. No release had the bug.

**Cause.** The record has no process id for a node that is no member, so the standby takes the last report of the ended process for current, and stores its id.

**Fix.** `Membership` admits only nodes that have promised the leader's generation. Storing no id is no fix: a clone and its original could both vote.

**Test.** `test_new_leader_does_not_make_an_ended_process_a_voter` in `tests/simulation/test_copied_disk_scenarios.py`.
