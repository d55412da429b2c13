# A strict expected failure passed after certain other tests

**Found by** a fixer, a model, in a parallel run of the unit tests. The `torch_generator` case of
`test_first_restore_in_a_later_batch_needs_prefetch_0` passed, which fails the suite.

**Cause.** The loader traces the methods of PyTorch's generator while it has a seed that a method has set. Earlier tests of the
file leave such a seed, and xdist decides which tests run between them and this one in the same process.

**Fix.** The test sets the seed through `torch.manual_seed` first.

**Test.** Run directly after `test_seeding_through_a_method_of_the_generator_is_refused`, it passed without the fix, and fails as
expected with it.

**Cost.** None.
