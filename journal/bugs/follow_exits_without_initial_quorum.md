# `output --follow` exited 1 after 10 s if it started without a quorum

**Found by** the tester of the listed leads, a model. It started the command during a partition.

**Cause.** `Job.extend_timeouts` did not apply to the first record.

**Fix.** It does. A command that no coordinator has ever answered still fails at once, because its `--join` may be wrong.

**Test.** `test_follower_waits_for_its_first_quorum`. The tester's script passes.

**Cost.** A follower reports a quorum that never returns after 10 minutes.
