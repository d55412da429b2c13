# The documented port applied weight decay to frozen parameters

**Found by** the client tester, a model. A frozen weight's norm fell from 1.6 to 1.0 under `AdamW`.

**Cause.** The code in `docs/pytorch.md` gave every parameter a zero gradient, and optimizers skip only those without one.

**Fix.** The code skips parameters that require no gradient. A program that copied the earlier code must do the same.

**Test.** `test_documented_gradient_sum_leaves_frozen_parameters_unchanged` in `tests/cluster/pytorch/test_plain_results.py`.
The tester's script holds.

**Cost.** None.
