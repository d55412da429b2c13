# A spawned child's imports were not fingerprinted

**Found by** the operations tester, a model. An edited module that only the child imported resumed without a refusal.

**Cause.** The import hook reached a spawned child only through the target file.

**Fix.** `multiprocessing` runs the worker's main module in each such child, which now installs the hook. Programs that
`subprocess` or `runpy` runs remain uncovered: that would need a `sitecustomize` in every interpreter that the job
starts. So does a new optional module.

**Test.** `tests/cluster/acceptance/test_code_fingerprints.py`:
`test_import_in_a_child_that_does_not_load_the_target_is_compared`. The script holds.

**Cost.** Each spawned child imports Stepmark. Not measured.
