# A resume silently emptied the job's own Lightning logger

**Found by** the tester of the framework adapters, a model. A list of four losses had two.

**Cause.** Every logger, progress bar and profiler was exempt from the check of the variables, whatever its class.

**Fix.** Only the attributes that a library's base class assigns are exempt. The others are saved with the key `trainer`, apart from files and other values that belong to a process.

**Cost.** Each process parses the modules of those base classes once. An attribute that cannot be saved now needs `process_local`.

**Test.** `test_job_equals_its_framework_alone` with `fit_with_average`.
