# A restore separated entries that shared memory or an object

**Found by** the worker tester, a model. A write showed in only one of: an array and a DataFrame over it, a list and the cell
that holds it, a structured array and its row, a `StringDType` array and its slice.

**Cause.** `build_object` deep-copied its parts, `np.void` was stored by value, and strings are stored as lists.

**Fix.** The copy is gone, and a row is stored as a view. So is a `StringDType` array that lies within a contiguous one
in `state`. NumPy 2.6 creates no such view from a buffer, and no version with `as_strided`, so `codec/string_views.py` derives
it by slicing.

**Refusal.** Overlapping slices without their array, and some diagonals, are stored separately, because storing the array would save a
whole constant for two batches of it. A snapshot names their entry as `state/KEY<views>`.

**Test.** `test_table_keeps_sharing_an_array_and_a_cell` in `test_reductions.py`, `test_row_of_a_structured_array_remains_a_view` and the
two `..._of_strings_...` tests in `test_exact_values.py`, and the first test in `tests/unit/state/test_named_state.py`.

**Cost.** A job that only reads slices whose address ranges overlap must list that name. A snapshot with a view describes the state twice; not measured.
