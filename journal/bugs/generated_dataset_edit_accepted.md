Status: closed

# An edited `GeneratedDataset` function changed the input unnoticed

- **Found by** the tester of known issues, a model.
- **Symptom.** With `--allow-change code`, one epoch applied a rare label as `[1, 2, 2, 2]`.
- **Cause.** The fingerprint has only `version`, which is empty by default.
- **First fix.** The cursor has a digest of the function, the job's functions that it calls, and the values that they name
  (`data/function_digest.py`). It is compared only if `code` or `args` is allowed to change, so a value that depends on the
  process cannot fail a recovery. Of an object or a dict, only named entries count, so `--epochs` may still change.
- **It did not cover.** A `GeneratedDataset` inside a user's wrapper, `worker.args` inside the function, the unsampled
  part of large values, a change together
  with Python's version, and checkpoints of 0.3.0.
- **Its cost.** Reformatting is accepted, but a refactoring needs `--allow-change dataset`. The time was not measured.

**Fix.** The digest is deleted. After a change of code or arguments, a `GeneratedDataset` needs a `version` or
`--allow-change dataset`. A user's dataset counts as a wrapper of every one in the process. Each extension of the digest had
missed other values, or refused correct jobs.

**Test.** `test_changed_program_must_confirm_a_generated_dataset`.

**Cost.** An unrelated edit needs the option too, which skips that resume's replay check. A `version` is trusted. Jobs with earlier
input rules always need the option, since their `version` did not have to cover the code.
