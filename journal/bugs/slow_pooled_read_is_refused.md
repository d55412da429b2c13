Status: open.

# A slow read of a shared dataset is refused if it waits for a thread pool

**Found by** a tester, a model. Two loaders shared a dataset whose `read_records` waited 80 s for a `Future`. The job failed after 60 s with
`has been blocked on a lock`. The same delay in the reading thread itself is accepted.

**Cause.** A wait for a `Future` is a futex wait, as that of a deadlock is, and the kernel does not name the thread that will end it.

**Test.** `test_slow_read_that_waits_for_its_own_thread_has_no_timeout` is expected to fail.
