Status: fixed

# `broadcast` refused an array of exactly 2 GiB

**Found by** the limits tester, a model.

**Cause.** The value's header counted against the limit, unlike in `all_reduce`.

**Fix.** An encoded payload may be 64 MiB larger than the limit on its data, also in `all_gather`.

**Test.** `test_value_of_exactly_the_limit_can_be_broadcast`. **Cost.** None.
