Status: open

# A wrapper loses the containers that its inner optimizer has dropped

**Found by** the fixer of [step_changes_wrapped_param_groups](step_changes_wrapped_param_groups.md), a model, in one process.

**Cause.** The `state` and `param_groups` of an `Optimizer` subclass are saved only through its `state_dict`. If it delegates that, and
a step gives the inner optimizer new containers, nothing saves the contents of the earlier ones. An alias in `process_local` is not saved either.

**Attempt.** Saving the containers' identity restores the separation, but not the contents. Saving both fields as attributes was not tried.

**Test.** `test_optimizer_subclass_keeps_the_state_that_its_inner_optimizer_has_dropped`, which is expected to fail.
