# A transform got columns that were built with `zip(*rows)`

- **Found by** the tester of the fixes, a model.
- **Symptom.** In a batch with as many records as columns, the job applied `question 13: question 14`. Release 0.3.0 had
  refused that job.
- **Cause.** The fix of [transform_gets_column_names](transform_gets_column_names.md) told columns from records by the
  result for no ids, and `zip(*[])` is empty.
- **Fix.** A square tuple is compared with the result for another, non-zero number of ids. This now happens at any
  depth, where the dataset is read, so mixes and packs get it too, and a column may be a tuple.
- **Test.** `tests/unit/data/test_record_forms.py::test_transform_gets_the_rows_of_a_tuple` and
  `test_transform_gets_the_rows_of_nested_columns`. The script passes.
- **Cost.** One more read of fewer records, or of three, for a square tuple.
