# An edited Arrow dictionary kept the fingerprint

- **Found by** the data tester, a model.
- **Symptom.** A resume accepted a renamed category, and applied it under both names.
- **Cause.** The digests of schemas and dictionaries were only in `Shard.details`, which the fingerprint omitted.
- **Fix.** From rules version 2, an Arrow dataset's fingerprint ends with a digest of all details. For a job of version
  1, that suffix is removed from a wrapper's fingerprint, which module-level code may have computed.
- **Test.** `tests/unit/data/test_arrow_headers.py::test_edited_dictionary_changes_the_fingerprint`, and
  `tests/fixtures/test_stored_rules.py`. The script passes.
- **Cost.** An edit of a schema's metadata counts as a change too. A job of version 1 whose module-level code hashes an
  Arrow fingerprint needs `STEPMARK_RULES_VERSION=1`.
