Status: open

# Extending a packed job that stopped near its end fails the replay check

**Found by** the tester of the library and its input, a model.

**Trigger.** A `PackedDataset` with finite `epochs` stops after its first stream has run out. With the default `stream_count` that tail can be long.
Resume with more `epochs` and `--allow-change args`.

**Symptom.** `replay check failed: ... a difference in the batch. The dataset and its transform must give the same records each time.`

**Cause.** The reference step had padded or missing sequences, which the extension rightly fills. `epochs` is in no input fingerprint, so
`worker/replay.py` still compares the batch. `finished_packed_phase_ignores_epochs` has the same root.

**Test.** `tests/known_bugs/library/extending_stopped_packed_job_fails_replay.py`, an expected failure. No fix has been tried.
