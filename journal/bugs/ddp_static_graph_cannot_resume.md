# A DDP job with `static_graph=True` could not resume under `no_sync`

**Found by** the client tester, a model. Each attempt raised `expect_autograd_hooks_ INTERNAL ASSERT FAILED`.

**Cause.** A static graph's first backward pass in a process records the graph and always reduces.

**Fix.** If that pass runs under `no_sync`, its reduction gets zeros, and the gradients are put back afterwards.
Deferring the recording with `Reducer._reset_state` failed, because that keeps the counts of the hooks.

**Left.** The additional reduction would change the state of a communication hook, so that combination gets a `UsageError`.

**Considered, not built.** A restore of the hook's state after that reduction would miss whatever else the hook changes, and
[that gives wrong results](ddp_hook_runs_once_more.md). A new reducer that gets the hook after its first pass would have to reproduce the old one's buckets and views.

**Test.** `test_ddp_with_a_static_graph_resumes_under_no_sync` in `tests/unit/state/test_library_objects.py`. The script holds.

**Cost.** One reduction and one copy of the gradients in such a resume.
