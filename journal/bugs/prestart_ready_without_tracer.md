# A standby whose tracer had failed counted as ready

- **Found by** the tester of assumptions, a model.
- **Symptom.** `status` showed a ready standby and no error, and the recovery ran the whole set-up.
- **Cause.** The worker read the tracer's verdict only at its assignment.
- **Fix.** A thread waits for the tracer's exit, and rejects the process at once. The tracer exits at its first reason.
- **Test.** `test_exit_of_the_tracer_is_reported_before_the_assignment` in `tests/unit/worker/test_early_reads.py`.
- **Cost.** One idle thread in an early process.
