# A spawned child's imports were not fingerprinted

**Found by** the operations tester, a model. An edited module that only the child imported resumed without a refusal.

**Cause.** The import hook reached a spawned child only through the target file.

**Fix.** `multiprocessing` runs the worker's main module in each such child, which now installs the hook. For other Python
programs, the worker puts a `sitecustomize` on `PYTHONPATH`, which logs the script and each imported file below the job's
directory. `runpy.run_path` logs its file too. A file that changes while a worker runs is marked as generated for
good, since a job may write and run a program in each step. Not covered: a user's edit of such a file during the run, a program with `-I`, `-E` or its own `PYTHONPATH`, files outside
that directory, and a new optional module.

**Test.** `test_import_in_a_child_that_does_not_load_the_target_is_compared` in
`tests/cluster/acceptance/test_code_fingerprints.py`, and `test_file_that_another_program_runs_is_compared` in
`tests/unit/worker/test_program.py`. The script holds, also with `subprocess`.

**Cost.** Each spawned child imports Stepmark. Not measured. A first version used an audit hook, which `id()` triggers, and
was replaced.
