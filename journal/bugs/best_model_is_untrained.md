# `export --weights best_model` wrote the untrained weights

**Found by** the tester of the framework adapters, a model. No save had coincided with a best evaluation.

**Cause.** `best_model` began as a copy of the initial model, and nothing recorded whether a save had filled it.

**Fix.** It has no weights until the first best save, and the export of a module without weights fails.
A checkpoint of 0.5.0 keeps its copy until that save, because its replay digests cover it.

**Cost.** None. The copy takes no memory before that save.

**Test.** `test_export_before_the_first_best_save_fails`.
