# Stale links on the spares failed a job that links its shards

- **Found by** the tester of the input fixes, a model.
- **Symptom.** A `DataError` asked for the same files on every machine.
- **Cause.** A change had replaced `lstat` by the time of the link's target.
- **Fix.** The comparison with the spares uses the link's own time again.
- **Test.** `test_links_that_the_process_has_created_are_not_compared_with_a_spare` in
  `tests/unit/data/test_launch_lists.py`. The script holds.
- **Cost.** None.
