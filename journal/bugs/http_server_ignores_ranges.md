# An HTTP server without range requests was retried without end

- **Found by** the data tester, a model, by reading.
- **Symptom.** Reproduced by the test below with the server of Python's `http.server`.
- **Cause.** The whole file came back for a range, and a reply of the wrong length counted as transient.
- **Fix.** A reply that is longer than its range is a `DataError`.
- **Test.** `tests/unit/data/test_urls.py::test_server_without_range_requests_is_refused`. There is no script.
- **Cost.** None.
