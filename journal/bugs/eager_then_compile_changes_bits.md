# The stance `eager_then_compile` changed the bits after a recovery

- **Found by** the tester of the library and its input, a model.
- **Symptom.** A function that only some steps call gave other bits after one kill, with exit code 0.
- **Cause.** Each process runs a function's first call eagerly.
- **Fix.** A compiled call under one of the three stances that depend on a process's earlier calls is refused at the end of its step.
  Ignoring the stance was rejected, since that would change the bits of the job without a word.
- **Test.** `test_stance_that_depends_on_earlier_calls_is_refused` in `tests/unit/worker/test_compiled_shapes.py`. The script expects exit
  0, and so fails at the refusal.
- **Cost.** One more Python call for each compiled call; not timed.
