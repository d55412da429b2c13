# An S3 object that was replaced during indexing was cut

- **Found by** the data tester, a model.
- **Symptom.** A job applied the first 1,000 of the new object's 1,500 records.
- **Cause.** The scan read the listed size, and compared the object's size only after a short read.
- **Fix.** The size is requested again after each file's scan. A replacement of the same size is either read whole, or
  fails a block's digest when it is read.
- **Test.** `tests/unit/data/test_s3_listing.py::test_object_that_grows_between_listing_and_scan_is_refused`. The script
  passes.
- **Cost.** One HEAD request for each scanned object; not measured.
