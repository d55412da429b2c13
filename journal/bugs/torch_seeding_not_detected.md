Status: closed by default. An explicit `prefetch` declares that nothing is shared.

# A transform could seed PyTorch's generator unseen

**Found by** the fixer of [seeded_draws_not_detected](seeded_draws_not_detected.md), a model, and shown by unit tests.
`torch.random.manual_seed`, a name from `from torch import`, and `torch.default_generator.manual_seed` reseeded the job's
generator from the prefetch thread.

**Cause.** Only the names in the module `torch` had wrappers.

**First fix.** The three functions keep their identity and get forwarding code, which covers every name for them. The
generator is a C object, so a profiler reports the calls of its methods. That is slow, so it runs only in the first
batch, and while the generator has a seed that none of the functions has set.

**It left.** After the first batch, a method call that keeps the seed, such as `set_state` with the state that the same call
has read. Finding it would need the profiler for every record. The private generator objects of `random` and NumPy, and a
thread that has another profiler, are not traced.

**Its cost.** A slower first batch, and slower transforms if the steps seed through the method (not measured).

**Fix.** User code runs in the step's thread by default; [the decision](../user-code-thread.md) has the cost.

**Test.** `test_late_restore_runs_between_steps_by_default` in `tests/unit/data/test_global_draws.py`, which keeps the expected
failure for `prefetch=8`.
