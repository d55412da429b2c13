Status: open

# After a rollback, one `stepmark checkpoint` causes checkpoints without a pause

**Found by** the scale tester, a model.

**Trigger.** With `--checkpoint-seconds 600`, `stepmark checkpoint` is called 40 steps after the last commit. A rank's machine is lost during that
upload.

**Symptom.** The job returns to the last checkpoint, and commits 18–21 more, one after another, until it reaches the request's step. That continues if
the command has been killed. Each is uploaded at full speed, and retires an older one. With 480 ranks, that would be up to ten minutes of steps under
continuous uploads.

**Cause.** `coordinator/leader.py:_advance_job` makes a checkpoint due while the newest step is below `Operations.required_step`. It does not ask
whether the ranks have reached that step again.

**Elsewhere.** By reading, a failover or any other recovery that returns to before the request.

**Test.** `tests/known_bugs/scale/requested_checkpoint_repeats.py`, an expected failure. No fix has been tried.
