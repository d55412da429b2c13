# An Arrow file with dictionary deltas was reported as malformed

- **Found by** the data tester, a model.
- **Symptom.** The first read of a block failed with "File too short".
- **Cause.** The deltas lay inside the block, so the parts of the sparse stream overlapped and its bisection returned
  the wrong one.
- **Fix.** Headers inside the block are taken from the block, whose digest covers them.
- **Test.** `tests/unit/data/test_arrow_headers.py::test_file_with_dictionary_deltas_has_the_rows_of_pyarrow`. The
  script passes.
- **Cost.** None.
