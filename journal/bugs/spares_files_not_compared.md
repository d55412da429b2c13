Status: open for URLs and late machines, where no check is possible

# A shard that only the spares had was left out

**Found by** the tester of known issues, a model. A job of one rank applied 1,500 of 2,000 records, and exited 0.

**Cause.** Only the ranks listed the files.

**Fix.** Before a launch fixes a local dataset's list, the leader has the other machines list theirs
(`scheduling/spare_listings.py`). If one has more files or bytes, or as many files of other names, the rank lists again,
since a shared file system may have grown, and then raises `DataError`, which moves it to a spare. That includes datasets
that module-level code or only some ranks open. Probes run in batches, so a dataset for each rank needs few rounds.

**Remaining cases.** URLs, since the credentials and endpoint may exist only inside the job's function; jobs with
0.3.0's input rules; machines that join later or take over two failure timeouts; and a machine with
[fewer files](smaller_spare_shard_left_out.md) than a rank that has over 16,384.

No check can cover a late machine: it may start after the job has finished, and its extra file cannot be told from one that was
added during the launch, which the launch must ignore. A spare cannot list a URL without running the job's function, which may
set the endpoint. With its own defaults it would query another store.

**Test.** `tests/cluster/acceptance/test_spare_copies.py`, `tests/unit/coordinator/test_spare_listings.py` and
`tests/unit/data/test_launch_lists.py`, which has the expected failure for URLs. The script holds, also at module level.

**Cost.** The first opening waits for the other machines' import and listing, for at most two failure timeouts. A silent
machine delays only one dataset of a generation. Not measured.

## After 0.5.0

The names of up to 131,072 files are now compared, instead of 16,384, which covers the main job's 20,000. A probe then has up to 512 KiB.

No probe of a bounded size can replace that limit. Whether a spare's names are a subset of a rank's is the problem of set disjointness, which needs a number of bits
proportional to the number of names. Refusing every smaller listing would end a job whose spare is still copying its files.
`test_spare_with_fewer_files_is_reported_beyond_the_limit_of_names` is expected to fail.
