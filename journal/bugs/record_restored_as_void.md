# A restored `numpy.record` was a `numpy.void`, and no longer a view

**Found by** the worker tester, a model, as a lead. `row.balance` raised `AttributeError` after a restore, and a write to
`row["balance"]` no longer reached the row's array. It was reproduced with snapshots in one process.

**Cause.** A record was stored as a scalar with its dtype's fields, which omit the class.

**Fix.** It has the node kind `record`, and is a view if its array is in `state`. The digest is unchanged.

**Test.** `test_row_of_a_record_array_keeps_its_attributes` in `tests/unit/state/test_exact_values.py`.

**Cost.** None.
