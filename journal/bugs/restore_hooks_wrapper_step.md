Status: fixed

# After a resume, a global optimizer hook ran twice in each step

**Found by** a developer, a model, from the cause of [another bug](wrapper_step_named_as_lost.md), and reproduced in one process.

**Cause.** The first inherited `load_state_dict` of a subclass that skips `Optimizer.__init__` makes its `step` run the hooks, which its inner optimizer runs too. A restore made that call.

**Fix.** A restore puts the class's earlier `step` back.

**Test.** `test_restore_does_not_make_a_forwarding_wrapper_run_global_hooks`.

**Cost.** If a step has made that call and the job lists the class's `step` in `process_local`, a resume now starts it afresh, like any listed variable.
