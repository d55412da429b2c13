Status: open

# A static graph's first reduction gives each bucket the index 0

**Found by** the tester of the skipped communication hook, a model.

**Symptom.** With `static_graph=True`, PowerSGD and three buckets, a resume whose first backward pass reduces fails with
"The size of tensor a (17) must match the size of tensor b (272)". Release 0.5.0 fails too. A resume that begins under `no_sync` is exact.

**Cause.** PyTorch's delayed reduction, which runs once in each process, does not advance the bucket index: a hook gets 0, 0, 0 instead of 0, 1, 2.
So a hook that keeps a state for each index can also compute a wrong result without an error. That case was not run.

**Considered, not built.** The hook's wrapper could pass a proxy with the right index, but hooks that give the bucket to the C++ reducer would reject it.
The first reduction could get zeros, as under `no_sync`, and a second one could be driven through `Reducer._autograd_hook`. There was no time to try that.

**Test.** `test_hook_of_a_static_graph_gets_the_same_bucket_indexes_in_each_pass`, which is expected to fail.
