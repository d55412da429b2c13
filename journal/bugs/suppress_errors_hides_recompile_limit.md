# `suppress_errors=True` defeated the check of compiled shapes

- **Found by** the tester of the library and its input, a model.
- **Symptom.** With 12 shapes, one kill changed the weights, and the job exited 0.
- **Cause.** The check relied on exceptions inside Dynamo, which that setting turns into eager execution.
- **Fix.** `worker/compiled_code.py` records each refusal, and the end of the step raises it. `fail_on_recompile_limit_hit` stays off under
  `suppress_errors`, because PyTorch refuses both together. Turning `suppress_errors` off was rejected, since it would fail jobs whose
  compiler fails in every process alike.
- **Test.** `test_suppressed_errors_are_raised_at_the_end_of_the_step` in `tests/unit/worker/test_compiled_shapes.py`.
- **Script.** It expects exit 0 and so still fails: the job now ends with the refusal that the manual states for a ninth shape.
- **Cost.** It wraps a second private function of Dynamo.
