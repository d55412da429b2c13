# The check of compiled shapes applied only to the loop's thread

- **Found by** the tester of the library and its input, a model.
- **Symptom.** A function that ran in an executor ran its ninth shape eagerly, so one kill changed the bits.
- **Cause.** Dynamo's settings are context variables.
- **Fix.** The [recorded refusal](suppress_errors_hides_recompile_limit.md) does not depend on them. In another thread, a second shape needs
  `dynamic=False`, as its error says.
- **Test.** `test_limit_applies_in_another_thread` in `tests/unit/worker/test_compiled_shapes.py`.
- **Script.** It expects exit 0 and so still fails: the job now ends with the refusal that the manual states for a ninth shape.
- **Cost.** None.
