# A collected range finished with the initial state after one failure

- **Found by** the tester of the later fixes, a model.
- **Symptom.** Exit code 0 with `total 0` instead of 231, if the worker was killed while it worked through the list.
- **Cause.** The first check ran after the final commit, and a recovery got an empty list.
- **Fix.** The [new check](collected_range.md) fails at the second request, before any step is committed.
- **Test.** `collect_range` in `tests/cluster/acceptance/test_errors.py` asserts that the committed step is 0. The script
  holds.
- **Cost.** None beyond that check's.
