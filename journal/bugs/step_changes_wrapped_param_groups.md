# A step replaced or added the groups of a wrapped optimizer

**Found by** the fixer of [optimizer_wrapper_loses_param_groups](optimizer_wrapper_loses_param_groups.md), a model.
If a step called a wrapper's `load_state_dict`, a resume could share other containers between it and its inner optimizer
than the checkpoint did. If a step added a group, the resume failed with `a different number of parameter groups`.

**Cause.** A restore reproduced the initial sharing. The wrapper's `load_state_dict` runs before the inner optimizer gets its added groups.

**Fix.** A snapshot has [the identity of the containers](rebound_optimizer_state_alias_lost.md). During a restore, an optimizer that
is loaded before its own node gets placeholders for the missing groups. [One case](detached_wrapper_state_not_saved.md) remains.

**Test.** `test_step_can_load_a_plain_wrapper` and `test_step_can_add_a_group_to_a_plain_wrapper`.

**Cost.** None beyond that of the identity.
