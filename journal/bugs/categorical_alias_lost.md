# A restore did not refill an initial `pandas.Categorical`

**Found by** the tester of known client faults, a model. The job failed at its recovery, because an alias no longer referred
to the state's object.

**Cause.** `build_object` ignored the initial object if the value had a constructor function.

**Fix.** An array of pandas that one ndarray backs is refilled: its pickled state is all of its value.

**Test.** `test_alias_of_a_categorical_follows_it` in `tests/unit/state/test_reductions.py`. The script holds.

**Cost.** None.
