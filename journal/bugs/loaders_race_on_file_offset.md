Status: closed by default. An explicit `prefetch` declares that nothing is shared, and so does a `GeneratedDataset`.

# Two loaders raced on a dataset's file offset

**Found by** a tester, a model, by reading. In the reproduction, a batch had the records 2 to 5 instead of 0 to 3.

**Cause.** Each loader calls `read_records` in its own prefetch thread, so one could seek between the other's `seek` and `read`.

**First fix.** The loaders of one dataset object share a lock.

**It left.** Two datasets, or a dataset and the step, may share a file too. One lock for all datasets would deadlock a dataset that
reads from an inner loader, and no lock covers the step's own reads. The lock is no longer used after
[a wait of 10 s](dataset_lock_deadlocks_with_job_lock.md).

**Its cost.** Two loaders no longer read one dataset in parallel.

**Fix.** User code runs in the step's thread by default; [the decision](../user-code-thread.md) has the cost. The lock stays, because a
`GeneratedDataset` is still prefetched.

**Test.** `test_loaders_and_steps_may_share_a_file`.
