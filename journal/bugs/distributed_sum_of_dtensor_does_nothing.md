# `dist.all_reduce` of a one-dimensional DTensor summed nothing

- **Found by** the library tester, a model.
- **Symptom.** Each rank kept its own gradient, without an error.
- **Cause.** PyTorch calls a process group that is written in Python without the dispatcher, so it got the wrapper, and summed an unrelated
  array.
- **Fix.** The group's methods unwrap their arguments on the caller's thread, and raise `RuntimeError` for any DTensor. Gloo fails there
  too.
- **Test.** `test_table_of_collectives_equals_gloo_and_plain_computation` in `tests/cluster/pytorch/test_collective_table.py`. It runs 17
  calls on 8 kinds of tensor, 5 layouts and 4 groups, under both backends. I had assumed that Gloo would crash on some wrappers, and it does
  not. But it gives wrong results for strided tensors in `all_reduce`, `reduce`, `broadcast`, `scatter` and `reduce_scatter`, so each case
  also has a plain computation, which Stepmark must equal.
- **Cost.** One type check for each argument; not timed.
