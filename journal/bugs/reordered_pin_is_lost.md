# An acknowledged `pin` was applied before an earlier `--remove`

**Found by** the tester of the known cluster issues, a model. Without a quorum, `pin` exited 0, and the queued `--remove`
later deleted the checkpoint.

**Cause.** A repeated edit kept its first position in the queue, and `pin` trusted a record that already had the pin.

**Fix.** See pin_lost_after_failover.md. The command returns only when a committed record lists its own id.

**Test.** `test_last_of_the_edits_that_wait_for_a_quorum_is_applied` in `tests/simulation/test_command_scenarios.py`. The
script holds.

**Cost.** Pinning a pinned checkpoint needs a quorum.
