# Code before the first batch overwrites restored attributes

**Found by** the tester of the worker library, a model. `tracker.reset()`, `dropout.p = 0.4` or an override of `train()` after
`worker.steps` gave other results after a recovery, with exit code 0. Release 0.3.0 has it too.

**Cause.** A resume repeats that code on the restored state, and the state's digests omit attributes.

**Attempts.** Setting a restored mode through `train()` broke overrides that count their calls or take no argument, as a tester, a model,
showed. It was undone.

The numbers that a step had changed were written back at the first batch. The tester of that fix, a model, broke four
jobs that 0.3.0 resumes exactly, two of them silently: they reset a size or a descriptor there, so that each process rebuilds what it
describes. The two kinds of reset look alike, so refusing each difference would end those jobs too. The attempt was undone.

**Fix.** Both kinds are refused as `ATTRIBUTE<reset>`. A snapshot names an attribute that both this code and a step have changed. A resume
names each restored attribute that this code changes.

**Left.** Assigning the number that an attribute already has leaves no trace in a new job. The refusal then comes at a resume: the
trial restore, or a later recovery if no step had changed the attribute by then.

**Test.** `tests/unit/state/test_attribute_resets.py`.

**Cost.** Each process hashes the undeclared attributes twice more before its first step, or three times if it resumes.
With an attribute of 100 MB, the start of a new job took 261-296 ms of CPU time instead of 198-217 (measured, three alternating runs).
The four jobs above must list a name.
