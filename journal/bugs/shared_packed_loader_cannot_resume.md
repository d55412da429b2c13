Status: open

# Phases that share a packed Loader cannot resume from the third phase on

**Found by** the library tester, a model.

**Trigger.** One `Loader(PackedDataset(..., pad_token=0))` with finite epochs serves three phases, as in `for rate in rates: for batch in
worker.steps(state, loader, last_phase=...)`. A worker dies in the third.

**Symptom.** The job fails, and so does each new launch: `phase 1 has ended at step 28, so its step count cannot change from 14 to
4611686018427387904`. Nothing has changed, and no option accepts it.

**Cause.** `data/loader.py`, `Loader.get_step_count` returns the step count of the previous phase's closed `_reader`, which `open` keeps.
`Phases.begin_phase` (`worker/phases.py`) stores that. A resume never starts the skipped phases' loader, so it gets `UNKNOWN_STEP_COUNT`.

**Elsewhere.** `Loader.get_cursor` also uses the stale reader. So does the count after an allowed change of input that lengthened the earlier phase.

**Test.** `tests/known_bugs/library/shared_packed_loader_cannot_resume.py`, an expected failure. No fix has been tried.
