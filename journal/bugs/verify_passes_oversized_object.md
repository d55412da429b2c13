# `verify` passed an archive with an oversized file

**Found by** the archive tester, a model. `--from-archive` refused the same archive.

**Cause.** It read only the recorded number of bytes.

**Fix.** It compares the sizes in a listing, as the import does. That covers empty objects too.

**Test.** `tests/unit/reader/test_changed_source.py`: `test_verify_refuses_a_file_with_trailing_bytes`. The script holds.

**Cost.** One listing.
