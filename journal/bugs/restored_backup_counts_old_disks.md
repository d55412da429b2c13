Status: fixed. No release had it.

# A restored backup was refused its own archive after a move to other disks

- **Found by** the tester of the last archive fixes, a model, on real processes.
- **Symptom.** Three machines moved to new disks, one at a time, while the job ran. Their first directories stayed. After a stop, the second directories were restored from a backup.
  The resume with the job's `--archive` exited 1 with `the job's run directories are copies`. It worked without the restore, on 0.5.0, and before [the fix for a lagging original](copy_forgets_lagging_original.md).
- **Cause.** That fix made a copied directory keep every original in its `launch.json`. That included those of earlier moves, which the job had superseded before the copy.
- **Fix.** A copy keeps the directory that it was copied from. It keeps the earlier originals only if that directory had not been launched with `--archive` either, or if they are not superseded.
  On real processes, the restored backup and a move to a third disk then resume, and a copy beside the second directories is still refused.
- **Test.** `test_copy_of_a_moved_directory_forgets_the_first_original`.
- **Cost.** None known.
