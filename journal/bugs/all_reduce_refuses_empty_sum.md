Status: open

# `all_reduce(sum(floats))` fails the job if one rank's batch is empty

**Found by** a tester, a model. The `UsageError` names both ranks and their dtypes.

**Cause.** The sum of no floats is the `int` 0, and all ranks must pass the same dtype.

**Why it is open.** That refusal is deliberate, and `test_mismatched_calls_are_named_and_no_rank_gets_a_result` requires it for `0`
and `0.0`. Integers are summed exactly, with other messages than floats. No fix was attempted.

**Test.** `test_all_reduce_accepts_an_empty_sum_beside_floats` in `tests/unit/exchange/test_values.py`, which is expected to fail.
