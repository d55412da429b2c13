Status: open for the instances that a resume creates.

# Loading a checkpoint could import and call code that it named

**Found by** the reader of the code, a model. A snapshot that named `pandas_extras:DataFrame` made `load_state` import that
module and call the function. `_new_PeriodIndex` and similar helpers called whatever the snapshot gave them.

**Cause.** The allowed constructors were a regular expression that matched any module starting with `pandas`, and the named
module was imported.

**Fix.** `state/codec/constructors.py` has an exact list. Only the module in that list is imported, and a helper's class
argument must be in it too. A resume also imported any submodule of an imported package. Now it imports one only if
the job's code has its name, or if the package loads it on first use (`state/variables/code_names.py`).

A resume also created classes that no snapshot holds, such as `threading.Thread` and `multiprocessing.util.Finalize`. The writer
and the restore now share one predicate, `has_only_attributes`, so such a node becomes a placeholder.

**Left.** A resume, unlike `load_state`, fills instances of any imported class that has only attributes, and can store a function
of NumPy, SciPy or scikit-learn in a field. Their methods run when they are keys, and when the job uses them. Three further
limits were examined, the last two only by reading:

| Limit | Why not |
|---|---|
| An exact list of classes | 0.3.0 supports any library object that holds only data, so stored checkpoints would stop resuming. A prototype passed the expected failure, and could not restore a NetworkX graph. |
| Calling no method during the restore | A `UUID` as a key needs its `__hash__`, and the first step would call the other methods anyway. |
| Only functions without side effects | Estimators and interpolators store private functions, and SciPy's own subpackages read files and compile text. |

A complete fix needs archives that are signed with the job's token, or the end of that support.

**Test.** `test_snapshot_cannot_import_a_module_that_it_names` and `test_helper_of_pandas_cannot_call_another_class` in
`tests/unit/state/test_reductions.py`, and `test_submodule_imports.py`. `test_known_issues.py` shows the rest.

**Cost.** A data class that a later pandas adds is refused at the snapshot until it is listed. A test compares the list with
pandas' public classes. If only a library's function imports a submodule that its package does not load on first use, an
instance from it becomes a placeholder until the job imports that submodule itself.
