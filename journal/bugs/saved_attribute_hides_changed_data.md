# A dataset's changed attribute turned off the comparison of earlier batches

**Found by** the tester of the library's fixes, a model. A dataset with `set_epoch` resumed with other files, and exit code 0. No release had this bug.

**Cause.** Any [saved attribute](../loader-variable-values.md) allowed a resume without that comparison, even one that only the loader changes.

**Fix.** The loader notices changes between its reads, and only those allow it. Such a job's data is compared as little as that of one whose curriculum is in `state`.

**Cost.** Two shallow readings of up to 256 attributes for each step, until the first write.

**Test.** `test_variable_that_only_reading_changes_hides_no_change_of_the_data`.
