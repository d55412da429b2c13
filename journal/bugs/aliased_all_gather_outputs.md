# `all_gather` into one repeated tensor overwrote what it was sending

**Found by** the PyTorch tester, a model. `[torch.zeros(300000)] * 3` as the outputs caused repeated recoveries.

**Cause.** The shares are gathered in place, so a received one changed the one in transit, which counts as a broken link.

**Fix.** Outputs with one address are filled from copies, in rank order.

**Test.** `test_collectives_behave_like_those_of_gloo[layout]` in `tests/cluster/pytorch/test_plain_results.py`.

**Cost.** None for distinct outputs.
