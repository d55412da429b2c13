# Offline readers returned an older commit

**Found by** the tester of known cluster faults, a model. After a kill and the loss of a disk, `output`, `export` and
`archive` silently used the previous checkpoint.

**Cause.** Only `status` looked at records that the files cannot prove.

**Fix.** If a later record has a majority together with the missing nodes, a read of the newest step fails and names both
steps. An explicit step works, and `checkpoints` and `verify` warn. If every disk that accepted the last commit is lost, no
file shows that commit, and readers cannot notice it.

**Test.** `tests/unit/reader/test_stored_status.py`:
`test_readers_refuse_an_older_commit_if_a_missing_disk_may_hold_the_newest`. The script holds.

**Cost.** `output` needs the disk or a resume in that state.
