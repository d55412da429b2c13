# A job with a set of instances could not resume

**Found by** the worker tester, a model. The replay check failed for equal sets.

**Cause.** Members were hashed in the order of their `repr`, and so of their addresses.

**Fix.** Digest version 2 sorts the members' digests. If the members refer to each other in cycles, the digest can still
depend on their order.

**Test.** `test_digest_of_a_set_is_independent_of_addresses` in `tests/unit/state/test_exact_values.py`. The script holds.

**Cost.** None.
