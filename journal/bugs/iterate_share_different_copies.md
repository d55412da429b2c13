# `iterate_share` skipped and repeated records if the ranks' input differed

- **Found by** the data tester, a model.
- **Symptom.** With one shard missing on one machine, 224 of 1,000 records were skipped and 191 repeated.
- **Cause.** Each rank indexed alone, and nothing compared the results or the loader's arguments.
- **Fix.** The call compares the fingerprint, arguments and step count in a collective that the replay check does not
  hash, so stored digests still apply. A differing dataset is a `DataError` of the rank in the minority, with the file's
  name. Jobs of rules version 1 log the difference.
- **Test.** `tests/unit/data/test_file_lists.py::test_iterate_share_*`. The script passes. It first showed that nothing
  named the file while the job waited for a spare, so a rank now logs its own `DataError`.
- **Cost.** One `all_gather` for each call. The dataset is opened by the call instead of the first `next`.

## The second cause

With the launch's file lists, the script still failed in 2 of 4 runs. Each rank opened the dataset alone, and the first
to finish fixed the list for all, also if it lacked a shard.

- **Fix.** Unless the list is fixed already, the call first compares the ranks' listings. Any other opening by only some
  ranks asks the other ranks' machines, [like the spares](spares_files_not_compared.md).
- **Test.** `test_iterate_share_compares_the_listings_before_a_rank_fixes_the_files`, and
  `test_files_that_one_rank_lists_alone_are_compared_with_the_other_ranks` in `tests/cluster/acceptance/test_spare_copies.py`.
- **Cost.** A second `all_gather` for each call, and one more listing for each rank in a launch. Not measured.
