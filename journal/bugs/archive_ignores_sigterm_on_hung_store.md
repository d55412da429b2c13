# SIGTERM did not end `archive` during an outage of the store

**Found by** the tester of the last core fixes, a model. No data was affected, and no release has it.

**Cause.** Since [an earlier fix](killed_overwrite_fills_store.md), SIGTERM raises. The command then waits for the threads that copy ranks,
which retry their writes without a limit.

**Fix.** The process exits at most 20 s after the signal.

**Test.** `test_sigterm_ends_the_command_while_the_store_hangs`.

**Cost.** A command whose cleanup takes longer leaves its objects, as after SIGKILL.
