Status: open, except for an override of `train()`.

# Code before the first batch overwrites restored attributes

**Found by** the tester of the worker library, a model. `tracker.reset()`, `dropout.p = 0.4` or an override of `train()` after
`worker.steps` gave other results after a recovery, with exit code 0. Release 0.3.0 has it too.

**Cause.** A resume repeats that code on the restored state, and the state's digests omit attributes.

**Fix, in part.** A module's restored mode is set again through its `train` method, and no longer through the flag alone.

**Attempt.** The numbers that a step had changed were written back at the first batch. The tester of that fix, a model, broke four
jobs that 0.3.0 resumes exactly, two of them silently: they reset a size or a descriptor there, so that each process rebuilds what it
describes. The two kinds of reset look alike, so refusing each difference would end those jobs too. The attempt was undone.

**Test.** `tests/unit/state/test_attribute_resets.py` has two expected failures, and one job that the attempt broke.
