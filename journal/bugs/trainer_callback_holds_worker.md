# A Trainer's callback could not hold the worker, a log file or a progress bar

**Found by** the field tester, a model. The job failed at its first checkpoint, or at each resume.

**Cause.** The adapter put every attribute of a callback into the state, also those that belong to the process.

**Fix.** Such attributes keep the new process's value, and the others are saved.

**Cost.** None.

**Test.** `test_job_equals_its_framework_alone` with `create_with_best_model`.
