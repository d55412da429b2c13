# A transform could seed PyTorch's generator unseen

**Found by** the fixer of [seeded_draws_not_detected](seeded_draws_not_detected.md), a model, and shown by unit tests.
`torch.random.manual_seed`, a name from `from torch import`, and `torch.default_generator.manual_seed` reseeded the job's
generator from the prefetch thread.

**Cause.** Only the names in the module `torch` had wrappers.

**Fix.** The three functions keep their identity and get forwarding code, which covers every name for them. The
generator is a C object, so a profiler reports the calls of its methods. That is slow, so it runs only in the first
batch, and while the generator has a seed that none of the functions has set.

**Left.** After the first batch, a method call that keeps the seed, such as `set_state` with the state that the same call
has read. Finding it would need the profiler for every record. The private generator objects of `random` and NumPy, and a
thread that has another profiler, are not traced.

**Test.** `test_seeding_through_a_method_of_the_generator_is_refused` and the `torch_module` and `torch_generator` cases in
`tests/unit/data/test_global_draws.py`. One of those is the expected failure.

**Cost.** A slower first batch, and slower transforms if the steps seed through the method (not measured).
