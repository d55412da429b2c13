# `checkpoint` exited 0 with a commit that was older than the request

**Found by** the core tester, a model. It started on the machine of a leader that was cut off.

**Cause.** The target step came from that leader's status.

**Fix.** The command waits for a status that a quorum has confirmed (stale_status_with_quorum.md).

**Test.** `test_checkpoint_takes_its_step_from_a_leader_with_a_quorum` in `tests/unit/cli/test_repeated_commands.py`. The
script holds.

**Cost.** One round trip to the storage nodes.
