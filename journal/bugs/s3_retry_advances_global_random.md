# A retried S3 request changed a job that uses `random`

- **Found by** the tester of the clients, a model.
- **Symptom.** After one 503 reply, 126 of 160 output lines differed, with exit code 0.
- **Cause.** botocore takes its jitter from the global generator, which is a part of the job's state.
- **Fix.** Opening a remote dataset gives the imported client modules a private copy of the module `random`. Turning
  botocore's retries off would have left its credential refreshes and aiohttp's connector. None of them has an option
  for the generator.
- **Test.** `tests/unit/data/test_s3.py::test_retries_of_botocore_leave_the_global_generator`. The script passes. Only
  the S3 client was tested.
- **Cost.** None.
