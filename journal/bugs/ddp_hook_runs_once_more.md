Status: open for a hook that changes anything other than the global generators.

# A resume under `no_sync` ran the communication hook of a static graph once more

**Found by** a fixer, a model, while it examined [the refusal of hooks with a state](ddp_static_graph_cannot_resume.md).

**Symptom.** A hook without a state multiplied its bucket by `torch.rand_like`. After a `stop` in a long accumulation, 0.5.0 resumed two ranks and
finished with a bias of 0.0627 instead of 0.0960. The replay check noticed nothing: the additional collective sent zeros, and no reference step reduced.

**Cause.** The additional reduction of the first backward pass calls the hook, which drew from the global generator.

**Fix, in part.** The global generators are reset after that reduction. That job now ends with 0.0960.

**Left.** A hook may change a counter or generator through its closure or a global. PyTorch can neither remove nor skip a registered hook.
A hook that adds noise sends more than zeros, so the replay check refuses its resume.

**Test.** `test_ddp_with_a_static_graph_and_a_random_hook_resumes_under_no_sync`, whose case with a private generator is expected to fail.

**Cost.** One copy of the generators' states in such a resume.
