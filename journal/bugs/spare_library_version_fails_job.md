Status: open in part. If no spare has the rank's version the job still fails, and the launch gives no warning.

# A spare with another version of a library ended the job

- **Found by** the tester of the input fixes, a model.
- **Symptom.** The recovery exited 1, although another spare had the checkpoint's version.
- **Cause.** A `MismatchError` is not tried on another machine.
- **Fix.** In a recovery, a difference in libraries alone is a `DataError` of the rank, which moves it.
- **Not done.** Adding the versions to the launch's fingerprints would name such machines at once, but a cluster with mixed
  versions would then not start at all.
- **Test.** `test_other_library_in_a_recovery_is_an_error_of_the_machine` in `tests/unit/worker/test_program.py`, and an
  expected failure in `tests/cluster/acceptance/test_code_fingerprints.py`. The script gives each machine its own version, and
  still fails.
- **Cost.** One more generation for each spare that is tried.
