# A tensor could not be resized after a collective

**Found by** the client tester, a model. `buffer.resize_(n)` raised in step 1, and worked under Gloo.

**Cause.** `Tensor.numpy()` marks the storage as not resizable for good.

**Fix.** The exchange views an argument through DLPack. The results of `worker`'s own collectives are still backed by NumPy.

**Test.** `test_collectives_behave_like_those_of_gloo[resize]` in `tests/cluster/pytorch/test_plain_results.py`. The tester's
script holds.

**Cost.** One DLPack conversion for each view; not measured.
