Status: closed by default. An explicit `prefetch`, or the job's own threads, declare that nothing is shared.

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

## After 0.5.0

From version 5 of the input rules, a `GeneratedDataset` also runs in the step's thread, unless the loader has `prefetch`. The benchmark
passes 8. The dataset's lock is never dropped: after 60 s, the waiting loader raises an error that asks for a dataset for each loader.

**Tests.** `test_generated_dataset_may_share_a_file_with_the_steps` and `test_read_of_a_shared_dataset_may_exceed_the_lock_timeout`.
`test_two_datasets_may_share_a_file` remains an expected failure: it races in threads of its own, over a file of which Stepmark knows
nothing.

**Cost.** A slow function no longer overlaps the step by default. A job that holds a lock which another loader's read waits for now fails,
where it went on without the dataset's lock.

That error also ended a job whose read was merely slow. The wait now has no timeout while the reading thread runs, sleeps or does I/O, as
`/proc` shows. Only a thread that has been in one futex wait for 60 s counts as a deadlock. That still includes a read which waits that long for a
thread pool. `test_slow_read_of_a_shared_dataset_has_no_timeout` shows it.

No fix is possible for an explicit `prefetch`. It asks for user code to run during a step, and Stepmark sees neither the step's accesses to a file nor those of C code to a generator.
The only exclusion that covers them all is to run that code between steps, which is `prefetch=0`.
