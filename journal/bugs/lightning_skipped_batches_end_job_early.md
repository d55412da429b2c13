# With `max_steps`, skipped batches ended a Lightning job early

**Found by** the tester of the framework adapters, a model. A job with `max_steps=20` finished at `global_step` 16.

**Cause.** `max_steps` limited the job's steps, although one whose last batch is `None` makes no update.

**Fix.** The limit grows by one for each such step. Lightning's own counters give their number, so a resume has it too.

**Cost.** The step count in `status` grows during such a job.

**Test.** `test_job_equals_its_framework_alone` with `fit_with_average`.
