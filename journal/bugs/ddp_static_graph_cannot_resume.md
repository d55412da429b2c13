# A DDP job with `static_graph=True` could not resume under `no_sync`

**Found by** the client tester, a model. Each attempt raised `expect_autograd_hooks_ INTERNAL ASSERT FAILED`.

**Cause.** A static graph's first backward pass in a process records the graph and always reduces.

**Fix.** If that pass runs under `no_sync`, its reduction gets zeros, and the gradients are put back afterwards.
Deferring the recording with `Reducer._reset_state` failed, because that keeps the counts of the hooks.

**Hooks.** The additional reduction would change the state of a communication hook, so that combination first got a `UsageError`.
It now [skips the hook](ddp_hook_runs_once_more.md). The error remains only for a process that has not called Stepmark's `init_process_group`.

**Test.** `test_ddp_with_a_static_graph_resumes_under_no_sync` in `tests/unit/state/test_library_objects.py`. The script holds.

**Cost.** One reduction and one copy of the gradients in such a resume.
