Status: open

# A shuffled validation loader begins with its first order after a resume

- **Found by** a tester of the upgrade, a model, with Accelerate. The fixer of the inputs, a model, found it in new jobs too,
  and with `StatefulDataLoader(shuffle=True)` or `generator=`.
- **Symptom.** The replay check fails if a repeated step validates. Otherwise the later passes have other batches.
- **Cause.** These loaders shuffle with a generator of their own, or with Accelerate's count of passes. Neither is saved.
- **Attempt.** A snapshot stored those that the loop had changed. A tester of that fix, a model, showed that a job which
  positions such a loader itself, with `islice`, was then advanced twice, and finished with wrong output. That job is exact
  in 0.3.0 and follows the meaning of `process_local`, and a snapshot cannot tell it from the other. The fix was undone.
- **Test.** `test_shuffled_loader_has_the_orders_of_an_uninterrupted_run` in `tests/unit/state/test_validation_loaders.py`,
  which is expected to fail, and `test_job_can_position_a_seeded_loader_itself`, which the attempt failed.
