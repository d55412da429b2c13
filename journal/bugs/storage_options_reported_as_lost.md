# An S3 dataset changed `storage_options`

- **Found by** the data tester, a model.
- **Symptom.** A job whose `storage_options` variable had `config_kwargs={"retries": {...}}` failed after a recovery:
  "a recovery lost the value of STORAGE_OPTIONS".
- **Cause.** The user's nested dicts went to fsspec as they were, and botocore rewrites `retries` in place when it creates its
  client. With a cached index that happens in the prefetch thread, inside the loop.
- **Fix.** `_RemoteFiles` passes copies of the nested dicts. Other values, such as a session, stay shared.
- **Test.** `tests/unit/data/test_s3.py::test_reading_leaves_storage_options_unchanged`. The script passes.
- **Cost.** None.
