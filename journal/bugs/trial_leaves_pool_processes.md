# A seek's trial left processes of a dataset's pool behind

**Found by** the tester of the trial's locks, a model.

**Symptom.** A dataset created a `multiprocessing.Pool` at its first read. After a resume, a process of the trial's pool ran until the job ended.
Four of four direct trials left one or two, and bc3e87d5 left none.

**Cause.** Since e4634a7f the trial waits for its killed children. That gave the pool's thread time to replace them.

**Fix.** `Process.start` blocks in the trial once it begins to kill its children, and the trial exits without finalizers.
A start that is already under way can still leave a process, as before.

**Test.** `test_trial_starts_no_replacement_for_a_killed_child`.

**Cost.** None.
