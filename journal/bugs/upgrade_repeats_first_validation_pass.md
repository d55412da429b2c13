Status: open in part. The passes are known only if a repeated step shows them, and the loader has no generator of its own.

# After the upgrade, a validation loader repeated its first pass

- **Found by** a tester of the upgrade, a model.
- **Symptom.** A job that 0.3.0 had interrupted failed the replay check.
- **Cause.** That release saved nothing about a loader in `process_local`. See
  [persistent_validation_loader](persistent_validation_loader.md) and [shuffled_validation_loader](shuffled_validation_loader.md).
- **Fix.** If a repeated step of such a checkpoint differs, and a rank has a loader whose first pass draws unlike the others,
  the failure is a `LoaderPassError`. The next generation starts those loaders first, and must pass the same check. A loader
  that the repeated steps have not used is then reset, since nothing has verified the assumption.
- **Rejected.** Always assuming a pass: a job that was interrupted before its first evaluation resumes exactly without it.
  Searching for the number of passes of a shuffled loader takes one generation for each candidate.
- **What stays.** If the repeated steps have no pass, or no draw after it, the checkpoint holds no evidence, and only a run from
  step 0 could count the passes. The user can repeat them before `worker.steps`, which is exact and tested.
- **Test.** `test_repeated_step_shows_whether_a_validation_loader_had_started` in `tests/fixtures/test_stored_rules.py`, and the
  expected failure after it.
- **Cost.** One collective in a resume from such a checkpoint, and one counted failure if it needs the second attempt. With
  `--restart-limit 1` on one host there is no second attempt.
