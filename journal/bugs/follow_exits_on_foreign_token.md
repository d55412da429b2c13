# `output --follow` with the right token exited 2 during a pause

**Found by** the history tester, a model. One host of `--join` had another token, and the job's coordinators paused
for 8 s.

**Cause.** When no coordinator answered, any earlier rejection of the token became a `UsageError`, which is not
retried.

**Fix.** Once the job has answered, the token counts as wrong only if every host of `--join` rejects it.

**Test.** `test_token_that_the_job_accepted_fails_only_if_all_seeds_reject_it` in
`tests/unit/reader/test_follower_outages.py`. The tester's script passes.

**Cost.** None.
