Status: fixed

# After a long rollback, checkpoints followed without a pause

**Found by** the limits tester, a model. A run repeated 250,000 steps in 82 s instead of 52 s.

**Cause.** A digest log of 100,000 entries made a checkpoint due. After a rollback it holds the later steps too, which no checkpoint removes.

**Fix.** The worker counts the steps since the last commit.

**Test.** `test_later_steps_in_the_log_make_no_checkpoint_due`. **Cost.** None.
