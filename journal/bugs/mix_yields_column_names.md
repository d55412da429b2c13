# A mix of DataFrame datasets yielded column names

- **Found by** the tester of the client's known issues, a model.
- **Symptom.** `batch.records` was a list of column names. A mix of masked arrays lost the mask.
- **Cause.** `len` counts a table's rows, but `list` returns its columns. `np.concatenate` drops masks.
- **Fix.** Tables of pandas, Polars and pyarrow are converted to dicts, and any other result whose iteration has the
  wrong length is refused. Masked arrays are joined with `np.ma.concatenate`.
- **Test.** `tests/unit/data/test_record_forms.py::test_mix_and_tokenizer_get_the_rows_of_a_table` and
  `test_mix_keeps_masks`. The script passes, also with `--masked`.
- **Cost.** None.
