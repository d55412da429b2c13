# The sample of a square tuple changed the draws of a stored job

- **Found by** the late tester, a model.
- **Symptom.** A job of 0.3.0 with a mix of `(inputs, labels)` datasets that draw failed the replay check after the
  upgrade, or ended with other bits.
- **Cause.** The extra call of `read_records` that tells columns from records also ran under rules version 1, and
  consumed draws.
- **Fix.** Version 1 makes no such call.
- **Test.** `tests/unit/data/test_record_forms.py::test_job_of_version_1_reads_no_sample`. The script passes, also with
  `--late`.
- **Cost.** None.
