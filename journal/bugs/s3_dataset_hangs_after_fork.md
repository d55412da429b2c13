# An S3 dataset that a forked process read retried without end

- **Found by** the data tester, a model.
- **Symptom.** A loader process logged `This class is not fork-safe` every 4 s, and no step ran.
- **Cause.** The child used its parent's fsspec instance.
- **Fix.** Each process constructs its own. With fsspec 2024.12 the child then hung on its parent's event loop, which the
  test showed on the lower bounds, so a fork handler resets that too.
- **Test.** `test_forked_process_reads_through_its_own_client` in `tests/unit/data/test_s3.py`. The script holds.
- **Cost.** None. A child that waits for an outage still does not report it to `status`.
