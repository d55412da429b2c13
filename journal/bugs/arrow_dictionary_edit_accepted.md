# An edited Arrow dictionary kept the fingerprint

- **Found by** the data tester, a model.
- **Symptom.** A resume accepted a renamed category, and applied it under both names.
- **Cause.** The digests of schemas and dictionaries were only in `Shard.details`, which the fingerprint omitted.
- **Fix.** From rules version 2, an Arrow dataset's fingerprint ends with a digest of all details. For module-level
  code, see [upgrade_refuses_hashed_arrow_fingerprint](upgrade_refuses_hashed_arrow_fingerprint.md).
- **Test.** `tests/unit/data/test_arrow_headers.py::test_edited_dictionary_changes_the_fingerprint`, and
  `tests/fixtures/test_stored_rules.py`. The script passes.
- **Cost.** An edit of a schema's metadata counts as a change too.
