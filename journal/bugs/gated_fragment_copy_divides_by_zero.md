# The gated copy of a fragment divided by zero

**Found by** its developer and by a tester, both models, before any release.

**Symptom.** An agent raised `ZeroDivisionError` when it copied a fragment of over 512 KiB with gating.

**Cause.** The copy was sent as a code with a parity count of 0, by which the gated sender divides its memory for parity.

**Fix.** The copy has the object's parity count.

**Test.** The cases with a rate of `test_new_fragments_equal_the_old_ones` in `tests/unit/agent/test_fragment_repair.py`.
