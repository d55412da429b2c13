# An HTTP server's outage failed the job with "no file matches"

- **Found by** the tester of the clients, a model.
- **Symptom.** Three seconds of 503 replies ended the job at once.
- **Cause.** fsspec's HTTP file system raises `FileNotFoundError` from every failure, and that type counted as
  permanent.
- **Fix.** It is retried if its cause is a connection error, a timeout, or the status 408, 429 or 5xx.
- **Test.** `tests/unit/data/test_urls.py::test_http_outage_is_retried`. The script passes.
- **Cost.** None.
