# Checkpoints of common estimators committed, but could not resume

**Found by** the worker tester, a model. `SimpleImputer`, `OneHotEncoder` and `Birch` failed after a recovery.

**Cause.** A dtype, a NumPy class, a library's function or a cycle inside an estimator became a placeholder.

**Fix.** The first three are saved by name, in the new node kind `constant`, and a snapshot keeps an estimator's
cycles. The initial graph and the digests are unchanged. Any remaining placeholder is named at its snapshot.

**Left.** A `Birch` with hundreds of leaves is refused at its first snapshot as nested too deeply, as before.

**Test.** The two `test_estimator_...` tests in `tests/unit/state/test_unsaved_values.py`. The script holds.

**Cost.** None.
