# A wrapper of several optimizers could not resume

**Found by** the client tester, a model. A subclass of `Optimizer` failed with `cannot load state key ...`. Any other
wrapper resumed with groups that its optimizers no longer used.

**Cause.** `load_optimizer` assumed PyTorch's layout of the `state_dict`, and a `param_groups` that can be assigned.

**Fix.** It reads only a `state_dict` with that layout, and ignores properties. The groups keep their identity as in
[optimizer_wrapper_loses_param_groups](optimizer_wrapper_loses_param_groups.md).

**Test.** `test_wrapper_of_several_optimizers_resumes_exactly` in `tests/unit/state/test_optimizer_wrappers.py`.

**Cost.** None.
