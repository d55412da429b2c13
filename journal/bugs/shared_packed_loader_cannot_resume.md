# Phases that share a packed Loader cannot resume from the third phase on

**Found by** the library tester, a model.

**Trigger.** One `Loader(PackedDataset(..., pad_token=0))` with finite epochs serves three phases, as in `for rate in rates: for batch in
worker.steps(state, loader, last_phase=...)`. A worker dies in the third.

**Symptom.** The job fails, and so does each new launch: `phase 1 has ended at step 28, so its step count cannot change from 14 to
4611686018427387904`. Nothing has changed, and no option accepts it.

**Cause.** `data/loader.py`, `Loader.get_step_count` returns the step count of the previous phase's closed `_reader`, which `open` keeps.
`Phases.begin_phase` (`worker/phases.py`) stores that. A resume never starts the skipped phases' loader, so it gets `UNKNOWN_STEP_COUNT`.

**Fix.** `open` drops the previous phase's reader.

**Cost.** A checkpoint that 0.5.0 stored in the third phase still has the wrong count: roll back to the second.

**Test.** `tests/cluster/pytorch/test_shared_phases.py`.
