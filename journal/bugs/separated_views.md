Status: open for slices of `StringDType` arrays.

# A restore separated entries that shared memory or an object

**Found by** the worker tester, a model. A write showed in only one of: an array and a DataFrame over it, a list and the cell
that holds it, a structured array and its row, a `StringDType` array and its slice.

**Cause.** `build_object` deep-copied its parts, `np.void` was stored by value, and strings are stored as lists.

**Fix.** The copy is gone, and a row is stored as a view. Slices of `StringDType` arrays are still stored separately.

**Test.** `test_table_keeps_sharing_an_array_and_a_cell` in `test_reductions.py` and
`test_row_of_a_structured_array_remains_a_view` in `test_exact_values.py`, below `tests/unit/state`. Three of the script's
four cases hold.

**Cost.** None.
