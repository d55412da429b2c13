# An incomplete S3 listing let an export replace existing files

**Found by** a reader of the code, a model. Against a mock store whose reply ended after its headers, `open_destination`
accepted a prefix with files although `--overwrite` was absent. The same listing decides who owns an archive, which record
is the newest, and whether a writer is fenced.

**Cause.** The `ls` of s3fs takes such a reply for the last page. [The fix for datasets](s3_listing_cut_after_headers.md)
had not reached `parts/external_directory.py`.

**Fix.** `list_sizes`, the only listing of the files of an archive or an export, calls the datasets' `list_prefix`. A page
without `IsTruncated` is requested again, and the listing fails after the last retry.

Two other calls can list. `size` lists a prefix only for a missing key, and either result is reported as a damaged archive.
An incomplete list of multipart uploads leaves them for the next copy to abort. Backends other than S3 keep their own `ls`,
as they do for datasets.

**Test.** `tests/unit/parts/test_incomplete_listings.py`, with the real s3fs. All seven cases fail on 0.4.0.

**Cost.** A process that lists a remote archive imports `stepmark.data`. An empty prefix takes one request less.
