# A rank that blocked while the others held was no straggler

**Found by** the recovery tester, a model. Rank 0 blocked after `worker.finish()`, and was neither named nor replaced for 150 s.

**Cause.** Only the wait in a collective counted as waiting for a rank. The others were waiting for the final commit.

**Fix.** A rank that waits for a checkpoint counts too, because a checkpoint needs every rank's snapshot.

**Test.** `test_rank_that_blocks_while_the_others_wait_for_a_checkpoint_is_a_straggler` fails without it. The script holds.

**Cost.** A rank that waits long for I/O at the end of such a step is now replaced, as it is in any other step.
