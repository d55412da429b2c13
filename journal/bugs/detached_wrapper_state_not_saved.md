# A wrapper loses the containers that its inner optimizer has dropped

**Found by** the fixer of [step_changes_wrapped_param_groups](step_changes_wrapped_param_groups.md), a model, in one process.

**Cause.** The `state` and `param_groups` of an `Optimizer` subclass are saved only through its `state_dict`. If it delegates that, and
a step gives the inner optimizer new containers, nothing saves the contents of the earlier ones. An alias in `process_local` is not saved either.

**Attempt.** Saving the containers' identity restores the separation, but not the contents. Saving both fields as attributes was not tried.

**Fix.** An optimizer with its own `state_dict` is named as `PATH<containers>` once it alone has a `state` or group that it shared
at `worker.steps`. So is an object whose attribute in `process_local` still holds a container that a step has replaced, because a restore would put that
back into use (`test_unsaved_alias_of_earlier_groups_is_kept_or_named`).

**Test.** `test_optimizer_subclass_is_named_if_its_inner_optimizer_has_dropped_their_state` in `tests/unit/state/test_optimizer_wrappers.py`.

**Cost.** A wrapper whose `state_dict` does hold the containers must list that name. The first version counted key paths instead of
optimizers, and so named a `ZeroRedundancyOptimizer` with a scheduler.
