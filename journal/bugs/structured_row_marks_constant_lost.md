# A row of a constant structured array made the constant count as lost

**Found by** the tester of the client-side fixes, a model. The job exited 1. The fix of `separated_views.md` had caused it.

**Cause.** Every row was saved as a view, so the constant seemed to share memory with `state`.

**Fix.** Only a row of an array in `state` is a view.

**Test.** `test_row_of_a_constant_array_is_a_value` in `tests/unit/state/test_exact_values.py`. The tester's script holds.

**Cost.** None.
