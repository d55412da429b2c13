# `worker.broadcast` gave the root another memory order, and the replicas diverged

**Found by** the tester of user programs, a model. After a broadcast of `torch.linalg.qr`'s result, the ranks' weights
differed in 30 of 30 steps, with exit code 0. 0.3.0 was correct.

**Cause.** The fix of [all_reduce_layout_breaks_fused_optimizer](all_reduce_layout_breaks_fused_optimizer.md) used each
rank's own argument, which is `None` on the other ranks. `all_reduce` had the same fault if one rank passed new zeros.

**Fix.** A control bit says that some rank's tensor is not in C order. The ranks then gather their strides, and all use
those of the lowest such rank. In a broadcast only the root counts.

**Test.** `test_collectives_behave_like_those_of_gloo[layout]` in `tests/cluster/pytorch/test_plain_results.py`. The script
holds.

**Cost.** One more small collective for a tensor that is not in C order.
