# A longer later epoch failed a Lightning job

- **Found by** the field tester, a model.
- **Symptom.** The error advised arguments that the adapter does not take.
- **Cause.** Lightning ends an epoch by count, but the adapter's loader refused further batches.
- **Fix.** That of [sized_stream_fails_after_first_epoch](sized_stream_fails_after_first_epoch.md).
- **Test.** `test_job_equals_its_framework_alone` in `tests/cluster/pytorch/test_framework_options.py`.
- **Cost.** None.
