Status: fixed

# Extending a packed job that stopped near its end fails the replay check

**Found by** the tester of the library and its input, a model.

**Trigger.** A `PackedDataset` with finite `epochs` stops after its first stream has run out. With the default `stream_count` that tail can be long.
Resume with more `epochs` and `--allow-change args`.

**Symptom.** `replay check failed: ... a difference in the batch. The dataset and its transform must give the same records each time.`

**Cause.** The reference step had padded or missing sequences, which the extension rightly fills. `epochs` is in no input fingerprint, so
`worker/replay.py` still compares the batch. `finished_packed_phase_ignores_epochs` has the same root.

**Fix.** A checkpoint's reference has the `epochs` of each packed phase. If a changed program has others, the reference steps do not apply, and the
resume says that it is unverified. The cursor still verifies the tokens of each stream's current document.

**Test.** `test_packed_job_that_stopped_after_the_end_of_a_stream_gets_more_epochs`. The script holds.

**Cost.** Such a resume compares no batch, also far from the end. An earlier release's checkpoint lacks the `epochs`, so its first resume still needs
`--allow-change replay`.
