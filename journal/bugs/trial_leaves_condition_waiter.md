Status: open

# A seek's trial can leave a waiter counted in a dataset's event

**Found by** the tester of the trial's locks, a model.

**Symptom.** A dataset's first read starts a thread that waits for a `multiprocessing.Event`, which the job sets after its loop.
After a resume, `set` never returns. Release 0.5.0 hangs too. No result is wrong.

**Cause.** A `Condition` counts its waiters in a shared semaphore, and `notify` waits until each has woken. The trial's waiter was killed.

**Considered, not built.** The worker cannot tell the trial's waiters from others. A `notify_all` before the kill would make the others' `Event.wait` return early.
With private copies of the semaphores, the trial would miss the notifications of a helper process, and the helper those of the trial.

**Test.** `test_trial_leaves_no_waiter_in_an_event_of_its_parent`, which is expected to fail.
