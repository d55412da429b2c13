# `self.logger.log_metrics` did not reach `stepmark metrics`

**Found by** the field tester, a model. None of 24 values arrived. With `logger=False`, `trainer.log_dir` was also `None`.

**Cause.** The adapter appended a logger of its own, which got only the calls that go to all loggers, and had no directory.

**Fix.** It observes `log_metrics` of each logger, and omits values that are not numbers. It adds a logger only if there is none, with `default_root_dir` as its directory.
Calls on `logger.experiment` go to another library, and are not observed.

**Cost.** None.

**Test.** `test_job_equals_its_framework_alone` with `fit_with_average`.
