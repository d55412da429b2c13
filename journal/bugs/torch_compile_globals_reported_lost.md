# The globals of `torch.compile` counted as lost variables

**Found by** a tester of the fixes, a model.
A regression of the fix for [private_global_unchecked](private_global_unchecked.md): the first failure ended a job that
compiled its own function.

**Cause.** `torch.compile` adds globals such as `__compiled_fn_1_<uuid>` to the function's module.

**Fix.** A global with two leading underscores counts only if the module's source has its name.

**Test.** `test_globals_that_torch_compile_adds_are_not_named` in `tests/unit/state/test_hidden_progress.py`. The script holds.

**Cost.** None.
