# A constant counted as changed once the state shared a part of it

**Found by** a tester of the known client reports, a model. A `ZoneInfo` or a frame's index was reported. So was a
local with the initial value of a JAX state, if the step donated it or used a packed optimizer.

**Cause.** Each object that a step added to the state counted as an alias that a restore would separate. A donated
array cannot be read, so its digest changed.

**Fix.** Immutable values (zones, indexes, hashable pandas values, JAX arrays and tree definitions) count by their
contents. A JAX array is hashed once, when it is first seen.

**Left.** A view of a constant frame's data, such as `prices.iloc[a:b]`, is still named. Whether a block is shared
decides if a later write splits it, and so the bits of row sums.

**Test.** `test_constant_that_is_read_is_not_named` in `tests/unit/state/test_constants.py`, and the last tests of
`jax_cases.py`. Two programs that were falsely named, `jax_optax_with_donation` and
`pandas_backtest_with_series_in_state`, are now identical. The script holds.

**Cost.** Not measured. A constant JAX array is no longer hashed at each snapshot.
