# A resume under `no_sync` ran the communication hook of a static graph once more

**Found by** a fixer, a model, while it examined [the refusal of hooks with a state](ddp_static_graph_cannot_resume.md).

**Symptom.** A hook without a state multiplied its bucket by `torch.rand_like`. After a `stop` in a long accumulation, 0.5.0 resumed two ranks and
finished with a bias of 0.0627 instead of 0.0960. The replay check noticed nothing: the additional collective sent zeros, and no reference step reduced.

**Cause.** The additional reduction of the first backward pass calls the hook, which drew from the global generator.

**Attempt.** A reset of the global generators after that reduction fixed this job, but not a hook with a private generator or a counter.

**Fix.** PyTorch can neither remove nor skip a hook, so `init_process_group` has each later one wrapped, and the wrapper skips it in that reduction.
Two ranks then resumed exactly with PowerSGD, and with a hook that draws from both kinds of generator, with and without `gradient_as_bucket_view`.

**Test.** `test_ddp_with_a_static_graph_and_a_random_hook_resumes_under_no_sync` and the test after it.

**Cost.** One Python call for each bucket of a model with a hook, and a replacement of PyTorch's private `_register_comm_hook`.
