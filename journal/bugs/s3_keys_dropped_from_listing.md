# A recursive pattern omitted S3 keys that contain `//`

- **Found by** the tester of the client's known issues, a model.
- **Symptom.** `web/**/*.jsonl` omitted `web/2025//0.jsonl`, and an object that had the name of a prefix.
- **Cause.** An empty name was taken for a directory's placeholder, and files and prefixes shared one dict.
- **Fix.** The listing keeps files and prefixes apart, and requests a prefix with its exact slashes. Only an empty
  object with a prefix's name is a placeholder.
- **Test.** `tests/unit/data/test_s3_listing.py::test_recursive_pattern_matches_every_key`. The script passes, also with
  `--prefix`.
- **Cost.** None.
