# DDP left a restored gradient unreduced if parameters were frozen after the wrapping

**Found by** the PyTorch tester, a model. The replicas of a task head differed after a recovery, with exit code 0.

**Cause.** The reducer's indexes were derived from `requires_grad` at `worker.steps`, but the wrapping had fixed them.

**Fix.** A parameter is the reducer's if its gradient accumulator stays alive, which the reducer ensures.
`_get_zeros_like_grad_buckets` lists the parameters too, but fails for sparse gradients.

**Test.** `test_recovery_gives_the_bits_of_a_run_without_one[frozen]` in `tests/cluster/pytorch/test_plain_results.py`. The
tester's script holds.

**Cost.** None.
