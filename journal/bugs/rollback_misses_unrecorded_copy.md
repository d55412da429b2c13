# `rollback` left no note in an archive whose last copy the job had not recorded

- **Found by** the operator's tester, a model, who blocked the read-back of an archive's record on S3 and killed the job.
- **Symptom.** The archive had step 300, and the job knew only of step 46. After a rollback to step 183, `--from-archive` resumed step 300 and exited 0.
- **Cause.** `rollback` wrote its [note](import_resumes_discarded_history.md) only if the control record showed a later archived step. That is a lower bound: a copy is recorded after it is published.
- **Fix.** Each rollback of a job with an archive writes a note. Readers already compare its step with the archive's.
- **Test.** `test_rollback_is_noted_in_a_copy_that_the_job_has_not_recorded`.
- **Cost.** A rollback that does not concern the archive also contacts its store, and warns if it cannot.
