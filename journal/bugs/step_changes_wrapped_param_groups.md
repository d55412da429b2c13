Status: open.

# A step replaces or adds the groups of a wrapped optimizer

**Found by** the fixer of [optimizer_wrapper_loses_param_groups](optimizer_wrapper_loses_param_groups.md), a model.
If a step calls a wrapper's `load_state_dict`, a resume can share other containers between it and its inner optimizer
than the checkpoint did. If a step adds a group, the resume fails with `a different number of parameter groups`.

Both work for a subclass of `Optimizer` that shares the containers of one inner optimizer, and binds them again in its
`load_state_dict`.

**Cause.** A snapshot has an optimizer's `state_dict`, and not the identity of its containers, so a restore reproduces the
initial sharing. The wrapper's `load_state_dict` runs before the inner optimizer gets its added groups.

**No fix was tried.** Saving the containers as nodes would store each setting under two key paths, which the merge of
changed arguments does not handle.

**Test.** The two expected failures in `tests/unit/state/test_optimizer_wrappers.py`.
