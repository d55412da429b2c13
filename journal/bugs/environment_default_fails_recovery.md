# `os.environ.setdefault` in a step ended the job at its first failure

**Found by** the tester of the state fixes, a model, as a regression of the fix in library_global_lost.md.

**Cause.** Every string constant counted as a read of that key, except in an assignment.

**Fix.** The key of `setdefault` does not count either, since a new process sets it again. See also
[`update`](environment_update_fails_recovery.md).

**Test.** `test_environment_variable_is_named_only_if_the_job_reads_it`. The script holds.

**Cost.** None.
