# A transform got columns instead of records

- **Found by** the data tester, a model.
- **Symptom.** With a dict or tuple of columns and a `batch_size` equal to their number, every record was wrong. Other
  sizes failed.
- **Cause.** `transform_chunk` called `list(records)`.
- **Fix.** It uses `list_records`. A tuple of records worked before and still does. A square tuple could be either: see
  [transform_gets_zipped_columns](transform_gets_zipped_columns.md).
- **Test.** `tests/unit/data/test_record_forms.py::test_transform_gets_the_rows_of_a_table` and
  `test_transform_gets_the_rows_of_a_tuple`. The script passes.
- **Cost.** None.
