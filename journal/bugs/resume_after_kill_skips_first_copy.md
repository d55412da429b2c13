# A job that resumed after SIGKILL did not archive its first new checkpoint

**Found by** the tester of the operator's tools, a model. The manual promises that copy.

**Cause.** Only the final copy of an earlier launch made the next one due, and a killed launch makes none.

**Fix.** The start of any launch makes it due.

**Test.** `test_launch_after_a_crash_archives_a_new_checkpoint`. The tester's script passes.

**Cost.** One more copy after each such restart.
