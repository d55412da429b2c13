# Tuples that hold one tuple several times expand exponentially

Status: open

**Found by** the tester of the listed leads, a model.

**Symptom.** With tuples that hold their predecessor twice, 19 levels took 10 s, and 24 did not finish in 45 s.

**Cause.** A snapshot has a node for each reference to an immutable value.

**Attempt.** With one node for each tuple object, the test passed. But equal states then had different snapshots,
depending on whether the interpreter shared two equal tuples. That would change the snapshots of unchanged jobs.

**Second attempt.** Only tuples of 32 or more nodes were shared, and only inside one outer tuple. Snapshots took linear time, and 500 random states with cycles kept
their digests and restores. But an outline omits the contents of an alias, so a changed setting in a repeated tuple was no longer named. With every nested tuple shared,
the stored outlines differed for all of 200 random states, and the origins for 25. The comparison of ranks for a resize depends on sharing too. It was undone.

**Test.** `test_shared_tuples_are_saved_once` in `tests/unit/state/test_known_issues.py` is expected to fail.
