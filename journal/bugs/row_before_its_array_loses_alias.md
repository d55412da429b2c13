# A row whose key preceded its structured array was restored as a copy

**Found by** the tester of the later fixes, a model. Writes through the row no longer reached the array, with exit code 0.

**Cause.** Whether a row is a view depended on the arrays that the snapshot had met before it.

**Fix.** If an array turns up after one of its rows, the state is described again.

**Test.** `test_row_that_precedes_its_new_array_remains_a_view` in `tests/unit/state/test_exact_values.py`. The tester's
script holds.

**Cost.** Such a state is traversed twice for each snapshot.
