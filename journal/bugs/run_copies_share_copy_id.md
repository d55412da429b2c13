# Two copies of a run directory destroyed their archive

**Found by** the archive tester, a model. Both wrote one record name, pruned each other's objects and exited 0.

**Cause.** They share the job id, the generation and the count, so neither fenced the other.

**Fix.** The number of a copy is `count << 32 | nonce`, with the nonce from the leader's random process id. File names and
fencing are unchanged.

**Test.** `tests/simulation/test_archive_integrity.py`: `test_copies_of_one_record_in_two_clusters_have_different_ids`. The
script holds. The launches exit 0 and 75.

**Cost.** None.
