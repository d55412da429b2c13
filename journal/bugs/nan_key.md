# A restore split the count of a NaN key

**Found by** the worker tester, a model. A `Counter` over a column with missing values had two NaN keys after a recovery.

**Cause.** Containers find a NaN by identity, and a restore created a new float.

**Fix.** A snapshot stores whether a NaN is `np.nan` or `math.nan`, also in packed contents. Other NaNs stay separate
objects, as they were. A NaN object of the job's own that two entries share is not linked again.

**Test.** `test_nan_is_found_by_identity` in `tests/unit/state/test_exact_values.py`. The script holds.

**Cost.** One more pass over each packed column that has floats. Describing a list of a million floats
takes 82 ms, against 32 ms in 0.3.0 (medians of three alternating runs on an idle AMD EPYC). A state of arrays is unaffected.
