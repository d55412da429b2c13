Status: fixed by a refusal

# After the upgrade, a validation loader repeats its first pass

- **Found by** a tester of the upgrade, a model.
- **Symptom.** A job that 0.3.0 had interrupted fails the replay check, or later bits differ.
- **Cause.** That release saved nothing about a loader in `process_local`. See
  [persistent_validation_loader](persistent_validation_loader.md) and [shuffled_validation_loader](shuffled_validation_loader.md).
- **Attempt.** If a repeated step differed, a second generation started those loaders first. That gave wrong bits with the
  oldest supported libraries, and was undone.
- **Rejected.** Always assuming a pass: a job that was interrupted before its first evaluation resumes exactly without it.
  Searching for the number of passes of a shuffled loader takes one generation for each candidate.
- **Why no rule is exact.** If the repeated steps have no pass, or no draw after it, the checkpoint holds no evidence, and only a run
  from step 0 could count the passes. The user can repeat them before `worker.steps`, which is exact and tested.

**Fix.** `state/compat/evidence.py` refuses state formats 1 to 3 if a listed loader is persistent, has an iterator or has a generator.
The user repeats the passes, and adds `--allow-change release`.

**Cost.** A job that was interrupted before its first pass needs the option too.

**Test.** The tests of validation loaders in `tests/fixtures/test_stored_rules.py`.
