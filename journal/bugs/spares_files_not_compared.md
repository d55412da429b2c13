# A shard that only the spares had was left out

**Found by** the tester of known issues, a model. A job of one rank applied 1,500 of 2,000 records, and exited 0.

**Cause.** Only the ranks listed the files.

**Fix.** Before a launch fixes a local dataset's list, the leader has the spares list theirs
(`scheduling/spare_listings.py`). If one has more files or bytes, the rank lists again, since a shared file system may
have grown, and then raises `DataError`, which moves it to a spare. Not compared: URLs, for which a spare has no
credentials; datasets that module-level code or only some ranks open; jobs with 0.3.0's input rules; and spares that
join later or take over two failure timeouts.

**Test.** `tests/cluster/acceptance/test_spare_copies.py`, and
`test_file_that_a_spare_lists_is_refused_unless_it_is_new`. The script holds.

**Cost.** The first opening waits for the spares' import and listing, for at most two failure timeouts. Not measured.
