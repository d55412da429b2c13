# A failed write destroyed an archive on a file-like backend

**Found by** the archive tester, a model. A truncated record or object stayed under its final name.

**Cause.** `_RemoteDirectory` wrote in place, which is atomic only in an object store.

**Fix.** Backends other than S3, GCS and Azure get a temporary name and a rename. `local://` is a local directory, with
`fsync`.

**Test.** `tests/unit/parts/test_external_directory.py`: `test_failed_write_to_a_file_like_backend_changes_no_file`, with a
backend that writes in place. The script holds. It uses `local://`, so only the test covers the rename. No SFTP, FTP or SMB
server was tried. fsspec's SMB rename does not replace a file, so `--overwrite` should fail there.

**Cost.** One rename for each file on those backends.
