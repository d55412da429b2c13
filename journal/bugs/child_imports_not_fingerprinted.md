# A spawned child's imports were not fingerprinted

**Found by** the operations tester, a model. An edited module that only the child imported resumed without a refusal.

**Cause.** The import hook reached a spawned child only through the target file.

**Fix.** `multiprocessing` runs the worker's main module in each such child, which now installs the hook. For other Python
programs, the worker puts a `sitecustomize` on `PYTHONPATH`, whose audit hook logs each executed file below the job's
directory. `runpy.run_path` logs its file too. A file that is newer than the worker's process is left out, since a job
may generate and run a program in each step. Not covered: a program with `-I`, `-E` or its own `PYTHONPATH`, files outside
that directory, and a new optional module.

**Test.** `test_import_in_a_child_that_does_not_load_the_target_is_compared` in
`tests/cluster/acceptance/test_code_fingerprints.py`, and `test_file_that_another_program_runs_is_compared` in
`tests/unit/worker/test_program.py`. The script holds, also with `subprocess`.

**Cost.** Each spawned child imports Stepmark, and each Python child calls a function for every audit event. Not measured.
