# A caught exception in a static graph's first backward pass ended its reductions

**Found by** the tester of the skipped communication hook, a model.

**Symptom.** A job with `static_graph=True` caught an exception from the middle of one backward pass, and skipped that batch.
When a resume began with that step, the job finished without an error, and its two ranks had different weights.

**Cause.** DDP records the graph in a callback at the end of a process's first backward pass. The exception discards the callback, and DDP never queues it again.

**Fix.** The next forward pass raises a `UsageError`. The recording cannot be repeated, because [no reset clears the counts of the hooks](ddp_static_graph_cannot_resume.md).

**Test.** `test_static_graph_is_refused_after_an_exception_in_its_first_pass`.

**Cost.** Such a resume fails, and each forward pass of a static graph has one more lookup.
