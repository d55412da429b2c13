# A value that a hook passed to each of two loggers was committed twice

**Found by** the tester of the library's fixes, a model. Three epochs had six rows. No release had this bug.

**Cause.** Only the identity of the dict showed a repetition.

**Fix.** Within a step, a record counts as often as the logger that got it most often.

**Cost.** None.

**Test.** `test_job_equals_its_framework_alone` with `fit_with_average`.
