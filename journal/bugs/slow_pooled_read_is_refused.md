Status: fixed

# A slow read of a shared dataset is refused if it waits for a thread pool

**Found by** a tester, a model. Two loaders shared a dataset whose `read_records` waited 80 s for a `Future`. The job failed after 60 s with
`has been blocked on a lock`. The same delay in the reading thread itself is accepted.

**Cause.** A wait for a `Future` is a futex wait, as that of a deadlock is, and the kernel does not name the thread that will end it.

**Fix.** The timeout counts only while nothing could end the wait (`data/lock_waits.py`). A wait in `threading`, which covers futures, events and
queues, does not count if it has a timeout, or while another thread than Stepmark's runs, sleeps or does I/O. No wait counts while a library's native
thread runs.

**Test.** `test_slow_read_that_waits_for_its_own_thread_has_no_timeout`, and `test_read_of_a_shared_dataset_may_exceed_the_lock_timeout`.

**Cost.** A real deadlock beside such a thread now ends at the step's timeout, without this error. A read is still refused if it waits 60 s for a
plain lock, or for a native thread that never runs in that time.
