# Instances that held sets of each other failed the replay check

**Found by** the tester of the client-side fixes, a model. The check named `agents[0]/neighbors`, although the states were
equal.

**Cause.** The order of a set's members, which depended on addresses, decides which edge closes a cycle.

**Fix.** A digest visits the members in the order of their immutable fields. Members whose immutable fields are all equal can
still be visited in either order.

**Test.** `test_digest_of_sets_in_cycles_is_independent_of_addresses` in `tests/unit/state/test_exact_values.py`. The
tester's script holds.

**Cost.** None.
