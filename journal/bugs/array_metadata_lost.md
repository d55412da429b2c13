# A restore changed a dtype's scalar type, and a string array's order and flag

**Found by** the worker tester, a model, with snapshots in one process. `np.longlong` came back as `np.int64`, and a record
dtype as a plain one, whose rows have no attributes. A new `StringDType` array became writeable and C-ordered. A variable that
held a read-only initial one refused the resume.

**Cause.** `dtype.str` is equal for those types, and strings were stored as a shape and a list.

**Fix.** A snapshot has the scalar type, the order of the axes and the flag. Digests, outlines and the match with an initial
array omit them, so stored checkpoints compare as before.

**Test.** `test_equal_dtypes_keep_their_scalar_types` and `test_strings_keep_their_memory_order_and_writeable_flag` in
`tests/unit/state/test_exact_values.py`.

**Cost.** One more node for each string array. An export names such a scalar `longlong`.
