# A listing that ended after its headers dropped shards

- **Found by** the data tester, a model.
- **Symptom.** A job applied 1,000 of 1,200 shards.
- **Cause.** botocore parses an empty reply as an empty page, and s3fs takes a missing `IsTruncated` for the last page.
- **Fix.** `files/s3_listing.py` requests the pages itself, and retries one without `IsTruncated`. Other file systems
  have no such mark, and still use `ls`.
- **Test.** `tests/unit/data/test_s3_listing.py::test_listing_that_ends_after_its_headers_is_repeated`. The script
  passes.
- **Cost.** None.
