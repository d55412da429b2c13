# An acknowledged pin was undone by a later failover

**Found by** the history tester, a model. A deposed leader applied an old `--remove` in its next term, and the checkpoint was
deleted.

**Cause.** Queued edits outlived the leader's term, and nothing ordered them.

**Fix.** The queue has one entry and ends with the term. That alone would leave a message that is delayed in a connection, so
each edit also names the last one that its sender saw, and applies only directly after it.

**Test.** `test_uncommitted_unpin_ends_with_the_term_of_its_leader` and
`test_unpin_that_arrives_after_a_later_pin_has_no_effect` in `tests/simulation/test_command_scenarios.py`. The script holds.

**Cost.** Concurrent edits commit one at a time, about 0.1 s each (not measured).
