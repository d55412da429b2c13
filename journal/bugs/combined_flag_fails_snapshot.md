# A combination of flags failed the snapshot

**Found by** the client tester, a model.

**Symptom.** A step assigned `Status.WARM | Status.EVALUATED`, and the next snapshot raised a `UsageError`.

**Cause.** A member of an enumeration was saved by name, which a combination of flags lacks.

**Fix.** Its `enum` node holds the integer value. Stored digests are unchanged.

**Test.** `tests/unit/state/test_flags.py`.

**Cost.** None.
