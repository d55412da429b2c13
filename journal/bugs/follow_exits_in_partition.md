# `output --follow` exited 1 after 12 s if storage nodes were unreachable

**Found by** the history tester, a model. The client reached the coordinator, but not three of five machines.

**Cause.** Only the follower's status polls waited 10 minutes. Its reads and record refreshes had the 10 s of every
other command.

**Fix.** `Job.extend_timeouts` gives all of them 10 minutes, once the follower has its first record. The extension
ends with the command, so reading threads do not delay an exit after Ctrl-C.

**Test.** `test_follower_waits_for_storage_nodes` in `tests/unit/reader/test_follower_outages.py`. The tester's script
passes.

**Cost.** A follower reports storage nodes that never return after 10 minutes.
