Status: open

# A resize names the optimizer of a scheduler in `reshard` as changed

**Found by** the tester of the last fixes, a model. A job has a model, an optimizer and a `StepLR`, and copies each from old rank 0 with a function in `reshard`.
The resize is refused, because the steps would have changed `state/scheduler<attributes>/optimizer`. Release 0.5.0 does the same.
A scheduler in an attribute of a module in `reshard` is refused likewise. The job is exact with the scheduler in `replicated_keys`.

**Cause,** by reading. A snapshot stores that attribute although no step has rebound it, and `_check_attributes` takes each stored one for changed.

**Why it stays.** No fix was tried: it is no regression, and the remedy that the refusal names works. A fix must still refuse a step that gives the scheduler
another optimizer, and an optimizer that no rule restores.

**Test.** `test_scheduler_may_have_a_function_in_reshard`, which is expected to fail without `process_local`.
