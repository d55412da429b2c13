Status: open for equal members that only sets reach.

# Instances that held sets of each other failed the replay check

**Found by** the tester of the client-side fixes, a model. The check named `agents[0]/neighbors`, although the states were
equal.

**Cause.** The order of a set's members, which depended on addresses, decides which edge closes a cycle.

**Fix.** A digest visits the members in the order of their immutable fields. Members whose immutable fields are all equal
have the order in which the state reaches them without sets, as through a list.

**Left.** Equal members that only sets reach can still be visited in either order. The replay check then fails, and
`--allow-change replay` or `unverified_keys` lets the job resume.

**Attempt.** Members were also ordered by their own digests without sets. The test of the rest passed, but members that differ only in their sets still had two digests.
200 members that share a list of 1,000 objects took 17.7 s instead of 0.07 s, because each digest needs its own graph. It was undone.

**Test.** The two `test_digest_of_..._in_cycles_...` tests in `tests/unit/state/test_exact_values.py`. The
tester's script holds. `test_known_issues.py` shows the rest.

**Cost.** A digest of a state with a cycle and equal members describes it three times; not measured.
