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

Release 0.4.0 still filled instances of any imported class that has only attributes, and stored functions of NumPy, SciPy or
scikit-learn in their fields. A resume from an archive now [refuses those by name](../archive-trust.md) unless it has `--trust-archive`.

**Test.** `test_snapshot_cannot_import_a_module_that_it_names` and `test_helper_of_pandas_cannot_call_another_class` in
`tests/unit/state/test_reductions.py`, and `test_submodule_imports.py`. For the refusal,
`tests/unit/worker/test_archive_trust.py` and `tests/cluster/tools/test_untrusted_archives.py`.

**Cost.** A data class that a later pandas adds is refused at the snapshot until it is listed. A test compares the list with
pandas' public classes. If only a library's function imports a submodule that its package does not load on first use, an
instance from it becomes a placeholder until the job imports that submodule itself.
