# A job that only read its new `defaultdict` subclasses failed at its first snapshot

**Found by** the tester of the client-side fixes, a model. Even a stored job of 0.3.0 failed. The fix of
`defaultdict_subclass.md` had caused it.

**Cause.** A factory that the loop defined was refused like any function in a field.

**Fix.** Such a factory is restored as one that raises a `UsageError` with the cause, so only a job that uses it fails.

**Test.** `test_factory_that_a_step_defined_fails_only_if_it_is_used` in `tests/unit/state/test_exact_values.py`. The
tester's script holds.

**Cost.** None.
