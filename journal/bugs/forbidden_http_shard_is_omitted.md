# A shard that an HTTP server refused was silently omitted

- **Found by** the tester of the library and its input, a model.
- **Symptom.** With `http://host/*/data.jsonl` and one answer of 403, the job finished with 20 of 30 records.
- **Cause.** fsspec raises `FileNotFoundError` from any failed request, and the matching of a pattern took that for an absent file.
- **Fix.** Only 404 and 410 mean absence. Any other status is a `DataError`, from version 5 of the input rules.
- **Test.** `test_refused_http_file_below_a_wildcard_is_not_omitted` in `tests/unit/data/test_urls.py`.
- **Cost.** A server that answers 403 for missing files needs a list of paths.
