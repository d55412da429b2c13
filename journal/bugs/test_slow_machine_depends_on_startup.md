# The test of a slow machine depended on how fast ranks start

**Found by** a run of the suite at a load of about 100: `test_slow_machine_is_shown_and_replaced[train_ddp]` saw no move.

**Cause.** The test was wrong. Its job had about a minute left, and a move must save twice the measured restart. With a start of 20 s,
the planner rightly did not move.

**Fix.** `train_numpy` is unchanged. The DDP job declares 100,000 steps and calls `worker.finish()` after the same 400, without a trial restore. Every assertion is
unchanged. The test passed at a load of about 80 on 32 cores (one run).
