# A snapshot changed the live state of an `OrderedDict` subclass

**Found by** the worker tester, a model. Each snapshot counted a hit for every key of a cache.

**Cause.** `dict(instance)` calls a subclass's `keys` and `__getitem__`, and `list(instance)` its `__iter__`.

**Fix.** The contents are read with the built-in base's methods. Only a comparison with a stored reference of digest version
1 still calls the subclass's, once.

**Test.** `test_snapshot_calls_no_method_of_a_container_subclass` in `tests/unit/state/test_exact_values.py`. The script
holds.

**Cost.** None.
