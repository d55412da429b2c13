# Each snapshot read a whole corpus of small mapped shards

- **Found by** the tester of the state's fixes, a model. It is a regression that no release had.
- **Symptom.** `np.memmap` opens a file for writing by default, and every shard of up to 16 MiB was hashed.
- **Cause.** The limit of [the check of mapped files](mapped_array_progress_lost.md) applied to each file.
- **Fix.** It applies to all older files together.
- **Test.** `test_snapshot_reads_only_a_few_of_many_older_mapped_shards` in `tests/unit/state/test_unverified_variables.py`.
- **Cost.** Up to 4 MiB are hashed at each snapshot.
