# A failed replay check blocked a resume from an older milestone

**Found by** the tester of the listed leads, a model. A failure at step 30 refused `--from-step 10`, although `rollback` needs no option.

**Cause.** The record of an older checkpoint kept the job's blocking outcome.

**Fix.** `--from-step` and `archive --step` drop the outcome for a checkpoint before the newest. The background copy of a milestone keeps it,
because its outcome becomes that of the whole archive.

**Test.** `test_replay_mismatch_does_not_block_an_older_checkpoint`. The tester's script passes.

**Cost.** As after a rollback, nothing makes the operator remove the cause of the difference first.
