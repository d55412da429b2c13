# Exchanged column names in an Arrow shard kept the fingerprint

- **Found by** the tester of the client's known issues, a model.
- **Symptom.** A resume accepted the edited second shard, and applied the other column's values.
- **Cause.** Only the first shard's selected columns entered the fingerprint.
- **Fix.** That of [arrow_dictionary_edit_accepted](arrow_dictionary_edit_accepted.md).
- **Test.** `tests/unit/data/test_arrow_headers.py::test_swapped_column_names_change_the_fingerprint`. The script
  passes.
- **Cost.** None.
