# The check skipped globals with two leading underscores

**Found by** the worker tester, a model. `__event_count` was lost silently.

**Cause.** The filter for names such as `__name__` tested only the prefix.

**Fix.** It tests both ends, also for the attributes of a class.

**Left.** The `_name` attributes of an enumeration are still skipped, because `enum` keeps its caches there.

**Test.** `test_names_with_two_leading_underscores_are_named` in `tests/unit/state/test_hidden_progress.py`. The
script holds once its harness takes the refusal's text, `no checkpoint holds the value of`, for a report.

**Cost.** None.
