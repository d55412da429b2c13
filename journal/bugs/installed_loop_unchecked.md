# The check skipped a loop in an installed package

**Found by** the worker tester, a model. `best_loss` was lost silently.

**Cause.** Only the frames of the job's own modules were read.

**Fix.** The package that calls `worker.steps` counts as the job's code for the check. If an installed function only
gets the batches, the frames of its module count.

**Test.** `test_variables_of_an_installed_loop_are_named` and the next test in
`tests/unit/state/test_hidden_progress.py`. The script holds once its harness takes the refusal's text, `no
checkpoint holds the value of`, for a report.

**Cost.** That package's globals are hashed at each snapshot; not measured.
