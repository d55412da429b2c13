# `ReduceOp.AVG` of an integer tensor raised a casting error

**Found by** a model that ran Lightning, which averages logged values with `ReduceOp.AVG`.

**Cause.** The sum was divided in place with true division, whose result is a float.

**References.** The real Gloo of PyTorch 2.13 raises the same error in `all_reduce`, `reduce` and `reduce_scatter` (run with one
rank). NCCL sums integers in their dtype and then divides as C does, toward zero (`FuncSumPostDiv`; read in public copies
of its source, not run).

**Fix.** As NCCL. A program that works with Gloo never makes this call, so none changes its result.

**Test.** `tests/unit/exchange/test_averages.py` compares with exact fractions, also for negative sums and beyond 2^53.

**Cost.** None.
