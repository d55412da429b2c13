# A callback with a log file or progress bar could never resume

**Found by** the tester of the framework adapters, a model. Each resume named a counter of that callback.

**Cause.** An object with a file leaves all its attributes to its `load_state_dict`. That of a callback usually does nothing.

**Fix.** If its `state_dict` is empty, the object keeps the new process's files and bars, and its other attributes are saved.

**Cost.** None.

**Test.** `test_job_equals_its_framework_alone` with `fit_with_end_hooks` and `create_with_best_model`.
