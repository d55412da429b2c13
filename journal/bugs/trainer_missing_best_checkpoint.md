# A Trainer failed after its last step if `output_dir` was lost

**Found by** the field tester, a model. `train()` raised `FileNotFoundError` in every retry.

**Cause.** The end of `train` passes the restored `best_model_checkpoint` to `os.path.samefile`. The adapter cleared a missing path only with `load_best_model_at_end`.

**Fix.** It always does, as the Trainer's own resume does. Lightning checks that a restored path exists before it deletes it.

**Cost.** None.

**Test.** `test_job_equals_its_framework_alone` with `create_with_end_hook`.
