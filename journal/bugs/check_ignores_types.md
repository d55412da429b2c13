# `stepmark check` passed a job whose state held another class

**Found by** the worker tester, a model. `Decay(0.1)` and `WarmUp(0.1)` were `IDENTICAL`.

**Cause.** Only leaves had digests, so the type of a container with items was never hashed.

**Fix.** In digest version 2, a leaf's digest covers the types above it. Those in a `state_dict` are left out, because
`load_state_dict` may convert them.

**Test.** `test_digest_covers_the_type_of_a_container` in `tests/unit/state/test_exact_values.py`. The script holds.

**Cost.** One more hash for each leaf below an instance or tuple. With the other changes of
version 2, digesting 20,000 instances takes 1.65 s, against 1.39 s in 0.3.0; 1,000 arrays take 17 ms in both (medians of three
alternating runs on an idle AMD EPYC).
