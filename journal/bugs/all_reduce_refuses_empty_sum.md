# `all_reduce(sum(floats))` failed the job if one rank's batch was empty

**Found by** a tester, a model. The `UsageError` named both ranks and their dtypes.

**Cause.** The sum of no floats is the `int` 0, and each message's header had a dtype that all ranks had to share.

**Fix.** Scalars carry their dtype in the payload (`exchange/scalars.py`). The Python integer 0 has none, and becomes a zero
of the other ranks' type. The order of addition is that of arrays, so every sum keeps its bits. Any other integer beside a
float is still refused, also if such integers cancel each other, and so is 0 beside an array with dimensions.

Two options were rejected by reasoning. A round that first agrees on the dtype would double the latency of each scalar sum.
Sending 0 as a float would fail beside integers and `float32`.

**Test.** `tests/unit/exchange/test_scalar_sums.py` compares every subset of seven ranks with Python's `sum`, and the bits with
the sum of arrays.

**Cost.** None. Measured on a busy machine with two ranks as threads on one core, three alternating runs, in CPU time for each
call and rank: a float took 134 to 147 µs before and 117 to 127 µs after; an integer 99 to 106 µs, and 80 to 86 µs.
