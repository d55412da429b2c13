# A broadcast string array was restored in Fortran order

**Found by** a second reader of the changes, a model. After a resume, `ravel("K")` of a broadcast `StringDType` array had
another order, and so had the results of its ufuncs. No release has this bug.

**Cause.** The fix of [array_metadata_lost](array_metadata_lost.md) sorted the axes by stride, so a broadcast axis, whose
stride is 0, became the innermost.

**Fix.** `split_strings` stores the order in which NumPy iterates over the axes.

**Second fix.** The restored array was still dense, with other `strides`. A snapshot now also stores the broadcast axes of a read-only array.

**Test.** `test_broadcast_strings_keep_their_iteration_order` in `tests/unit/state/test_exact_values.py`.
`test_broadcast_strings_keep_their_strides` there shows the second fix.

**Cost.** A temporary allocation of one byte for each string.
