# `count_steps` on one rank failed a job whose wrapper cached its sizes

- **Found by** the data tester, a model.
- **Symptom.** `ranks must make the same collective calls` at step 0.
- **Cause.** A wrapper's call of a file dataset is a collective, and the cache removed it on one rank.
- **Fix.** The ranks agree on each such call, and on the end of the calls. After a disagreement they open the dataset
  without that collective, and all take the order of a wrapper that makes no call. Jobs that ran before keep their order.
- **Test.** `test_ranks_agree_on_the_order_if_only_some_have_cached_the_sizes` in `tests/unit/data/test_wrappers.py`. The
  script holds.
- **Cost.** One `all_gather` for each user's dataset and each file dataset inside it, at each start. Not measured. Adding
  `count_steps` to a job with such a wrapper can still change its order, which a resume refuses.
