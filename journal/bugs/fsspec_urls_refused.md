# File datasets failed on HTTP patterns, queries and chained URLs

- **Found by** the tester of the clients, a model.
- **Symptom.** Four forms that `fsspec.open_files` reads raised `TypeError`, `ValueError` or "no file matches".
- **Cause.** An HTML listing has no sizes, `?` was taken for a wildcard, and `strip_protocol` does not resolve a chain.
- **Fix.** A missing size is requested, and a chain is resolved by `url_to_fs`. A query is kept apart from the file's
  name, because names are stored and a query may be a signature.
- **Test.** `tests/unit/data/test_urls.py`. The script passes.
- **Cost.** A new signature causes a new scan.
