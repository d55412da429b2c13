Status: open for slices of a `StringDType` array that is not in `state` in C order.

# A restore separated entries that shared memory or an object

**Found by** the worker tester, a model. A write showed in only one of: an array and a DataFrame over it, a list and the cell
that holds it, a structured array and its row, a `StringDType` array and its slice.

**Cause.** `build_object` deep-copied its parts, `np.void` was stored by value, and strings are stored as lists.

**Fix.** The copy is gone, and a row is stored as a view. So is a `StringDType` array that lies within a contiguous one
in `state`. NumPy 2.6 creates no such view from a buffer, and no version with `as_strided`, so `codec/string_views.py` derives
it by slicing.

**Left.** Overlapping slices without their array, and some diagonals, are stored separately. Storing the array would save a
whole constant for two batches of it, and a refusal would end jobs that only read them.

**Test.** `test_table_keeps_sharing_an_array_and_a_cell` in `test_reductions.py` and
`test_row_of_a_structured_array_remains_a_view` and the two `..._of_strings_...` tests in `test_exact_values.py`, below
`tests/unit/state`. The script holds. `test_known_issues.py` shows the rest.

**Cost.** A snapshot with such a view describes the state twice; not measured.
