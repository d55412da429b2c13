# Commands returned a deposed leader's old checkpoint

**Found by** the history tester, a model. On the side of a cut-off leader, `output`, `export`, `checkpoints` and `archive` used step 82 after step 248
had committed, and exited 0. `archive --overwrite` replaced a newer backup.

**Cause.** A reader took any reply with a record, whether or not a quorum had confirmed its leader.

**Fix.** A command's first record must come from a leader whose quorum has answered since the request. It waits 10 s for one. Later refreshes never go
back, so they need no quorum.

**Test.** `tests/unit/reader/test_deposed_leader.py`. The script holds.

**Cost.** A job on many machines cannot be read while it has no quorum.
