# A recovery before the first commit changed the input

**Found by** the tester of known issues, a model. A job applied 2,500 records instead of 2,000. The same race made
`test_one_scan_serves_all_ranks_and_a_cold_spare_despite_an_added_file` fail now and then.

**Cause.** A recovery recognized the job's index only by finding its digest in the checkpoint's fingerprint.

**Fix.** No rank uses an index before the record has its names, sizes and content digest (`data/index/launch_lists.py`).
The first proposal for a dataset wins. Directives carry only the digests, and a rank without a matching cache requests
the sizes, scans those files, and compares the digest. The key has the dataset's path relative to the working directory,
so machines whose absolute path or `storage_options` differ have lists of their own. A child process that is spawned, or
that opens a dataset first, still lists the files itself.

**Test.** `tests/cluster/acceptance/test_launch_file_lists.py`, and `tests/unit/data/test_launch_lists.py`. The script
holds.

**Cost.** One record write when a launch first opens a dataset, and up to 1 MiB in each later record. Not measured.
