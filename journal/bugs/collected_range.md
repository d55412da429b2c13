# `list(worker.steps(state, range(n)))` finished the job with the initial state

- **Found by** the tester of the worker, a model.
- **Symptom.** The job exited 0 with `total` 0 instead of 9900.
- **Cause.** An integer cannot record that it was read, and nothing compared `state` with the final checkpoint.
- **Fix.** Partial. A new job fails with `UsageError` if no rank's steps had output, a collective or a change of
  `state`, and `state` has changed when the function returns. The final checkpoint has committed by then, because a job
  whose steps do nothing is valid and looks the same until that point. So a second launch in that directory still
  finishes with the initial state, and so does a recovery during the collection. A look-ahead of a few steps is not
  noticed.
- **Test.** `tests/cluster/acceptance/test_errors.py::test_collected_range_fails_the_job`. The script passes.
- **Cost.** Up to four digests of the state in a new job over a range whose steps have no output or collective, and one
  `all_gather` at its end.
