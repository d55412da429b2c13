Status: open in part. If the machine that lacks the shard records the launch's file list first, the others adopt that list,
and the shard is left out with exit code 0. The script then fails: 2 of 4 runs. No record is repeated.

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
