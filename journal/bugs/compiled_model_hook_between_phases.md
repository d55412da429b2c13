# A hook that was added to a compiled model between phases ran only after a recovery

- **Found by** the tester of the library and its input, a model.
- **Symptom.** A loss was 5.07 without a kill and 2.18 with one, and both runs exited 0.
- **Cause.** Dynamo does not guard empty hook dicts, so the first process kept the earlier phase's graph. A recovery skips that phase's
  steps, and compiled with the hook.
- **Fix.** The end of a phase discards the compiled code, from version 5 of the input rules. Guarding hooks would have covered only this one
  omission of Dynamo.
- **Test.** `test_hook_that_is_added_between_phases_is_compiled` in `tests/unit/worker/test_compiled_shapes.py`.
- **Cost.** Each phase compiles again, from Inductor's cache.
