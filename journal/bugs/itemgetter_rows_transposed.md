# Rows from `itemgetter` were transposed

- **Found by** the late tester, a model.
- **Symptom.** If `batch_size` equalled the length of a row, a transform got columns, with exit code 0.
- **Cause.** The sample had one id, for which `itemgetter` returns the bare row. That looked like columns.
- **Fix.** A sample has at least two ids.
- **Test.** `tests/unit/data/test_record_forms.py::test_transform_gets_the_rows_of_itemgetter`. The script passes.
- **Cost.** None.
