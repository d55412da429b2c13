# The undo of a refused launch lost fragments on a full disk

- **Found by** the operator's tester, a model, by reading. No release had it.
- **Symptom.** A local run had its storage nodes on another file system. A launch with more nodes repaired during its set-up, and was refused when that disk was full.
  The command was repeated 15 times before space was freed. The resume then failed with `damaged beyond repair`, and 5 of 6 objects were unreadable.
- **Cause.** Where it could not link, the undo copied a file to its final name, and its completion skipped each name that existed. So each attempt left one truncated file,
  and the last one deleted the repaired fragments and the backup.
- **Fix.** A copy gets its name by a rename, once it is synced.
- **Test.** `test_copy_that_a_full_disk_has_truncated_is_repeated`.
- **Cost.** One rename for each copied file.
