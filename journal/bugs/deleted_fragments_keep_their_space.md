# A large deletion freed no space

**Found by** the tester of limits, a model, by reading.

**Symptom.** After the release of many checkpoints at once, a storage node kept all their files for reuse until its exit or a full disk.

**Cause.** The number of kept files was that of the largest deletion.

**Fix.** It is also at most the number that the node has written between two commits, which is what a checkpoint reuses.

**Cost.** None found.

**Test.** `test_large_deletion_keeps_only_the_files_that_one_checkpoint_reuses` in `tests/unit/storage/test_fragment_store.py`.
