Status: open

# `list(worker.steps(state, range(n)))` finishes the job with the initial state

- **Found by** the tester of the worker, a model.
- **Symptom.** The job exits 0 with `total` 0 instead of 9900.
- **Cause.** An integer cannot record that it was read, and nothing compares `state` with the final checkpoint.
- **Failed attempt.** Commit c726d2d failed a new job if no step had an effect and `state` changed afterwards. It missed
  a recovery and a second launch, and it [failed correct jobs](search_without_matches_fails.md), so it was removed.
- **Not tried.** `list`, `tuple` and `sorted` call their argument's `__length_hint__`, and a `for` loop does not. An
  iterator class could raise there, before any commit. That would not cover a comprehension or a pool's `map`.
- **Test.** `worker/collected_range` in `tests/known_bugs` is expected to fail.
