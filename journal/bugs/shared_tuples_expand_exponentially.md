# Tuples that hold one tuple several times expand exponentially

Status: open

**Found by** the tester of the listed leads, a model.

**Symptom.** With tuples that hold their predecessor twice, 19 levels took 10 s, and 24 did not finish in 45 s.

**Cause.** A snapshot has a node for each reference to an immutable value.

**Attempt.** With one node for each tuple object, the test passed. But equal states then had different snapshots,
depending on whether the interpreter shared two equal tuples. That would change the snapshots of unchanged jobs.

**Test.** `test_shared_tuples_are_saved_once` in `tests/unit/state/test_known_issues.py` is expected to fail.
