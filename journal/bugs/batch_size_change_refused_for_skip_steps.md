# A job with `skip_steps` could not raise `batch_size`

- **Found by** the data tester, a model.
- **Symptom.** `skip_steps=60 exceeds the 50 steps of epochs=1`, at a resume with 300 records left.
- **Cause.** The check assumed a new job, although the cursor already includes the skipped steps.
- **Fix.** It applies only without a cursor, or if `skip_steps` has changed. `count_steps` describes a new job, and still
  raises the error.
- **Test.** `test_batch_size_may_grow_beyond_the_skipped_steps_of_a_new_job` in `tests/unit/data/test_changed_input.py`.
  The script holds.
- **Cost.** None.
