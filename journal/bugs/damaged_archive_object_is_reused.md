# Later copies reused a damaged object of the archive

**Found by** the tester of known cluster faults, a model. One byte of an archived file changed. Later checkpoints named that
file, and the job exited 0.

**Cause.** Copies compared only names and sizes, and nothing was read back.

**Fix.** Each task reads back the file that it writes or reuses, and replaces a damaged one, also in the older checkpoints
that name it. A local file is dropped from the page cache first. Earlier output is read back once in each
`--archive-seconds`, and in the last copy of a finished or failed job; a read for each milestone would take quadratic time.
`stepmark archive` reads back too. The read precedes the record, so no reader sees an unverified one. That first version
still failed the script's variant `--milestone`, which damages a file while the record is written. A milestone's files are
therefore read a second time, just before the cluster releases it. Damage after that last read is the store's to prevent.

**Test.** `tests/simulation/test_archive_integrity.py` (four tests of damage), and `test_written_object_is_read_back`. The
script and its variant hold.

**Cost.** Measured for one 400 MB object, three times, on a shared machine at a load of 37. Local ext4: write 0.29 to 0.36 s,
read-back 0.24 to 0.25 s. SeaweedFS on the same machine: write 6.7 to 10.7 s, read-back 1.4 to 2.1 s, with 1.0 to 1.4 s of
CPU time beside 1.5 s for the write. A copy downloads its checkpoint once, and a milestone twice, with 32 MiB of buffer for a
directory and about twice that for S3. The read-back has low priority, but is not gated. Its effect on step time was not
measured.
