# One lock that was never released kept a worker from acquiring the others

**Found by** the tester of the trial's locks, a model.

**Symptom.** A job held an unrelated `multiprocessing.Lock`, and its dataset's thread held another for 50 ms in a loop.
After a resume, the second stayed acquired, and the job hung at its next use.

**Cause.** [Before the trial is killed](trial_leaves_lock_acquired.md), each round waited only for the first unavailable lock, which was always the same.

**Fix.** Each lock has its own timeout of 5 s. A lock that exceeds it is omitted, and the worker goes on to acquire the others.

**Test.** `test_contended_lock_is_acquired_although_another_is_never_released`.

**Cost.** A trial with threads or children waits 5 s for each lock that is never released, instead of 5 s in all.
