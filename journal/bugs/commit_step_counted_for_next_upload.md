# The step of a commit counted for the next upload

- **Found by** a developer, a model, from reading.
- **Symptom.** A paced upload seemed cheaper than it was, and a gated one after it dearer. In the [replay](../arrival-costs.md#the-replay), the estimate of a gated
  upload was 12 to 54% too high, partly for this reason.
- **Cause.** The leader cut the ranks' totals at the commit, when the last busy step had not ended. A paced upload of 400 MB has only three or four such steps.
- **Fix.** A sample is cut at the next snapshot, and belongs to the upload whose step it names.
- **Test.** `tests/unit/coordinator/test_upload_mode.py::test_alternating_modes_each_get_their_own_delay`, and `experiments/mode_replay.py`.
- **Cost.** An upload's delay is known one commit later.
