# Loading a checkpoint could import and call code that it named

**Found by** the reader of the code, a model. A snapshot that named `pandas_extras:DataFrame` made `load_state` import that
module and call the function. `_new_PeriodIndex` and similar helpers called whatever the snapshot gave them.

**Cause.** The allowed constructors were a regular expression that matched any module starting with `pandas`, and the named
module was imported.

**Fix.** `state/codec/constructors.py` has an exact list. Only the module in that list is imported, and a helper's class
argument must be in it too. What remains: a resume, unlike `load_state`, fills the fields of instances of classes in packages
that the job has imported, imports their submodules, and can store a function of NumPy or SciPy in a field. The job then uses
those objects, so resume only from archives that you trust.

**Test.** `test_snapshot_cannot_import_a_module_that_it_names` and `test_helper_of_pandas_cannot_call_another_class` in
`tests/unit/state/test_reductions.py`.

**Cost.** A data class that a later pandas adds is refused at the snapshot until it is listed. A test compares the list with
pandas' public classes.
