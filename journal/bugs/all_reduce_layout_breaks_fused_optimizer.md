# The documented gradient sum permuted the gradients for a fused optimizer

**Found by** the client tester, a model. With `channels_last` and `AdamW(fused=True)`, the loss rose to 30,554 where plain
PyTorch's fell to 0.04, with exit code 0.

**Cause.** `worker.all_reduce` returned C order. PyTorch's fused kernels walk a parameter and its gradient by address.

**Fix.** `all_reduce` and `broadcast` return a tensor in [the arguments' memory order](broadcast_layout_differs_between_ranks.md). That can change the bits
of later sums, so a job of rules version 1 keeps C order and logs the defect.

**Test.** `test_collectives_behave_like_those_of_gloo[layout]` in `tests/cluster/pytorch/test_plain_results.py`. The tester's
script holds.

**Cost.** One more copy of a tensor that is not in C order.
