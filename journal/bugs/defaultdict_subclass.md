# A restored `defaultdict` subclass had no `default_factory`

**Found by** the worker tester, a model. No checkpoint of the job could resume: the first new key raised `KeyError`.

**Cause.** The factory is a C field, which `get_fields` omits.

**Fix.** A snapshot stores a built-in factory by name, and another one of a new instance like any function in a field. For one that the loop defined, see `defaultdict_subclass_refused.md`.

**Test.** `test_new_defaultdict_subclass_keeps_its_factory` in `tests/unit/state/test_exact_values.py`. The script holds.

**Cost.** None.
