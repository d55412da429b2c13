# The trial of a loader's seek could leave a loader process behind

**Found by** a model, as one orphan after a run of the test suite. Its stack showed the trial and an idle loader process.

**Cause.** By reading: the trial is killed once it has a result. PyTorch's loader process exits when its parent's id changes, so one that first
reads that id after the kill waits for ever.

**Fix.** The trial kills its child processes before it sends the result.

**Test.** `test_trial_leaves_no_child_process`. The race itself was not reproduced.

**Cost.** None.
