# A job with a set of instances could not resume

**Found by** the worker tester, a model. The replay check failed for equal sets.

**Cause.** Members were hashed in the order of their `repr`, and so of their addresses.

**Fix.** Digest version 2 sorts the members' digests. For cycles, see `set_in_cycle_cannot_resume.md`. A reference of 0.3.0 keeps the old digest, and needs `--allow-change replay`.

**Test.** `test_digest_of_a_set_is_independent_of_addresses` in `tests/unit/state/test_exact_values.py`. The script holds.

**Cost.** None.
