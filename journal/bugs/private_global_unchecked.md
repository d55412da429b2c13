# The check skipped globals with two leading underscores

**Found by** the worker tester, a model. `__event_count` was lost silently.

**Cause.** The filter for names such as `__name__` tested only the prefix.

**Fix.** It tests both ends, also for the attributes of a class.

In an enumeration it skips only the `_name_` forms, which `enum` reserves for itself.

**Test.** `test_names_with_two_leading_underscores_are_named` in `tests/unit/state/test_hidden_progress.py`, and
`test_private_attribute_of_an_enumeration_is_named`.

**Cost.** None.
