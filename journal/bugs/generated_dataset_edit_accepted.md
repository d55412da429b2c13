# An edited `GeneratedDataset` function changed the input unnoticed

- **Found by** the tester of known issues, a model.
- **Symptom.** With `--allow-change code`, one epoch applied a rare label as `[1, 2, 2, 2]`.
- **Cause.** The fingerprint has only `version`, which is empty by default.
- **Fix.** The cursor has a digest of the function, the job's functions that it calls, and the values that they name
  (`data/function_digest.py`). It is compared only if `code` or `args` is allowed to change, so a value that depends on the
  process cannot fail a recovery. Of an object or a dict, only named entries count, so `--epochs` may still change.
- **Not covered.** A `GeneratedDataset` inside a user's wrapper, `worker.args` inside the function, the unsampled
  part of large values, a change together
  with Python's version, and checkpoints of 0.3.0.
- **Test.** `test_edit_that_*` in `tests/unit/data/test_changed_input.py`. The script holds.
- **Cost.** Reformatting is accepted, but a refactoring needs `--allow-change dataset`. The time was not measured.
