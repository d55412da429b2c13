Status: fixed

# A failed rank moved to the hung disk that another rank had just left

- **Found by** the tester of the last small fixes, a model, by reading [the fix that vacates such a disk](hung_index_cache_blocks_recovery.md). It showed on six machines with FUSE mounts.
- **Symptom.** Rank 2's disk hung, and rank 0 raised an exception. Rank 2 moved to a spare, and rank 0 to the hung disk, although two spares were idle. The job was still `recovering` after 45 s.
- **Cause.** The swap put the vacated agent first among the spares. A displaced rank, or one with a broken link, takes the first.
- **Fix.** The spares with a faulty disk are sorted last. The script's recovery and next commit took 12 s, **measured** once.
- **Test.** `test_vacated_faulty_disk_gets_no_other_rank_while_a_spare_is_left`.
- **Cost.** None. A displaced rank still takes the faulty disk if no other spare is left, or if all others have had the same failure.
