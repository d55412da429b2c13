# `//` in an S3 URL hid an archive

**Found by** the archive tester, a model. `archive` overwrote another job's archive, or wrote one that its URL could not
read.

**Cause.** The server normalized the key of a write, but not the prefix of a listing.

**Fix.** A destination in an object store with an empty, `.` or `..` component is refused, and the error gives the normalized
URL. Normalizing silently was rejected: on AWS, `a//b` is a prefix of its own, and may hold an archive. Readers still accept
it.

**Test.** `tests/unit/parts/test_external_directory.py`: `test_destination_that_a_store_may_normalize_is_refused`. The script
holds.

**Cost.** A job that archived to such a prefix needs another URL.
