# A correct job over a `range` failed as if it had collected its steps

- **Found by** the tester of the late fixes, a model.
- **Symptom.** A search without a match that stored a summary in `state` after its loop exited 1.
- **Cause.** The check for `list(worker.steps(state, range(n)))` inferred that misuse from a state that changed only
  after the last step. A correct job has the same digests, output and collectives.
- **Fix.** The check is removed, which reopens [collected_range](collected_range.md).
- **Test.** `test_job_whose_steps_change_nothing_may_change_its_state_after_the_loop` in
  `tests/cluster/acceptance/test_errors.py`. The script passes.
- **Cost.** A job that collects a range exits 0 with its initial state in the checkpoint, as in release 0.3.0.
