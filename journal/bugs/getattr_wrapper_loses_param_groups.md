# After a recovery, a scheduler no longer reached the optimizer inside a forwarding wrapper

**Found by** the tester of the client fixes, a model. The job exited 0 with other weights. It was a regression of
[the fix for wrappers](optimizer_wrapper_loses_param_groups.md), and in no release.

**Cause.** The restore recorded only the containers in `vars(optimizer)`. The inherited `load_state_dict` then assigned fields that
shadowed the wrapper's `__getattr__`.

**Fix.** It also records the containers that `__getattr__` returns.

**Test.** `test_wrapper_resumes_exactly[ForwardingWrapper-*]`. The tester's script passes.

**Cost.** None.
