# The new fingerprint of an Arrow file depended on the version of pyarrow

**Found by** `scripts/test-platforms`: with pyarrow 21, a stored job of rules version 2 was refused as another dataset.

**Cause.** The fingerprint covers the byte ranges that pyarrow reads for a file's headers. Version 21 reads a dictionary's
metadata and body separately, and version 27 together.

**Fix.** Adjacent ranges are merged.

**Test.** `test_job_of_version_2_resumes[datasets-rules]` in `tests/fixtures/test_stored_rules.py`, with the lower bounds. Its
fixture was written again, because no release had the earlier fingerprint.
