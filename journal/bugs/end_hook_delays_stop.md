# SIGTERM during `on_train_end` committed nothing until the hook returned

**Found by** the tester of the library's fixes, a model. A job kept 20 of 24 steps. No release had this bug.

**Cause.** The final checkpoint [waits for the end hooks](../end-hooks.md).

**Fix.** One failure timeout after a request to hold, a thread commits the state from before the hooks. The ranks also meet at a barrier after their hooks,
so that no attempt waits for a slow one.

**Cost.** After such a stop, `export --weights model` fails, and names `model@last` for the last step's weights.

**Test.** `test_stop_during_an_end_hook_commits_the_last_step`.
