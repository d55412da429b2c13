# `rollback --timeout` did not end the wait for a silent archive

- **Found by** the last tester, a model, from a lead of the network tester.
- **Symptom.** The archive's store accepted requests and did not answer. `rollback --timeout 5` had not ended after 40 s.
- **Cause.** The rollback's note had a limit of two retries, but no timeout.
- **Fix.** A thread writes the note. The command waits for `--timeout`, but at least 10 s, and then warns as for any unreachable archive.
  The note does not share the commit's deadline, because a slow commit would then leave a working archive without it.
- **Test.** `test_rollback_ends_at_its_timeout_if_the_archive_hangs`.
- **Cost.** A store that takes longer than the timeout gets [no note](import_resumes_discarded_history.md).
