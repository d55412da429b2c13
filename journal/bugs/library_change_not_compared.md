Status: open in part. A library that only another library imports is not compared.

# A resume accepted another version of an installed library

- **Found by** the tester of known issues, a model.
- **Symptom.** One word was cleaned as `straße` before a stop and as `strasse` after it.
- **Cause.** Only NumPy, SciPy, PyTorch and JAX were compared.
- **Fix.** When a file of the job is loaded, the import log gets the version of each library that its `import` statements
  name. Stored logs lack these keys, and new keys are accepted.
- **Rejected.** Comparing every loaded distribution. A rank that moves to a machine with another `certifi` would end the job.
- **Test.** `test_version_of_any_library_that_the_job_imports_is_compared` in `tests/unit/worker/test_program.py`. The test
  after it is the expected failure. The script holds.
- **Cost.** A recovery onto a machine with another version of such a library moves the rank again, also if that
  library cannot affect the result. Ranks that start with different versions are not compared. The time was not measured.
