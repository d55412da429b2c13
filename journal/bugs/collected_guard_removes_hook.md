Status: fixed

# A finalizer that removed a hook failed the snapshot

**Found by** the library tester, a model. A step added a hook through a guard whose `__del__` removes it, and dropped the guard inside a reference cycle.
The module had another hook with a live handle. Each snapshot raised `KeyError`. Release 0.5.0 finishes the job.

**Cause.** [An earlier fix](garbage_holds_hook_handle.md) collected garbage after it had read the table of hooks, and then looked up the removed one.

**Fix.** The tables are read again after the collection, and the other descriptions of hooks follow that.

**Test.** `test_finalizer_may_remove_a_hook_during_a_snapshot`. **Cost.** None known.

**Failed attempt.** The first patch counted the handles also without a changed table, which failed each job that had not imported PyTorch. `test_jax_values` showed that.
