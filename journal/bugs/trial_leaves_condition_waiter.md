Status: fixed for an `Event`; open for a `Condition`, and for a process that the trial spawns instead of forking

# A seek's trial can leave a waiter counted in a dataset's event

**Found by** the tester of the trial's locks, a model.

**Symptom.** A dataset's first read starts a thread that waits for a `multiprocessing.Event`, which the job sets after its loop.
After a resume, `set` never returns. Release 0.5.0 hangs too. No result is wrong.

**Cause.** A `Condition` counts its waiters in a shared semaphore, and `notify` waits until each has woken. The trial's waiter was killed.

**Considered, not built.** The worker cannot tell the trial's waiters from others. A `notify_all` before the kill would make the others' `Event.wait` return early.
With private copies of the semaphores, the trial would miss the notifications of a helper process, and the helper those of the trial.

**Fix.** In the trial and its forks, `Event.wait` polls the flag each millisecond, so it is never counted. A `Condition` has no flag to poll, and an early return would break a wait without a loop.

**Cost.** A wait in the trial takes up to 1 ms longer. It can miss a `set` that a `clear` follows at once. If the trial then hangs, the worker tries the seek itself after 20 s.

**Tests.** `test_trial_leaves_no_waiter_in_an_event_of_its_parent` and `test_trial_wakes_when_its_parent_sets_an_event`. `test_trial_leaves_no_waiter_in_a_condition_of_its_parent` is expected to fail.
