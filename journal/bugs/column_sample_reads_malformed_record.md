# `skip_malformed` failed on a record that only the sample of a square tuple read

- **Found by** the last tester, a model.
- **Symptom.** A job with a transform and a tuple of columns ended with the `DataError` of a malformed record.
- **Cause.** For one or two ids, the sample reads neighbouring ids, which need not be valid.
- **Fix.** If it meets a malformed record, it reads the batch's valid ids with the last one repeated. A dataset that
  refuses repeated ids still fails there.
- **Test.** `tests/unit/data/test_record_forms.py::test_sample_of_a_tuple_skips_a_malformed_record`. The script passes.
- **Cost.** One more read of at most three records in that case.
