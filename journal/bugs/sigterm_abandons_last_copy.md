# SIGTERM abandoned a last archive copy that was succeeding

**Found by** the upgrade tester, a model. After a short outage of the store, the command exited in the middle of the upload.

**Cause.** The state was `waiting` from any error until the next complete copy, and a launcher gives up on that state.

**Fix.** The state is `running` from one failure timeout after the first progress that follows an error. The
delay keeps attempts that fail at once from looking like progress. A launcher that gives up now names the archive.

**Test.** `test_last_copy_is_waiting_only_while_it_fails` in `tests/simulation/test_archive_scenarios.py`. The script holds.

**Cost.** If the store hangs, the command exits after the task's 60 s timeout and three failure timeouts.
