Status: open

# `export` exceeds its 4 GiB of memory when the ranks have emitted much

**Found by** the limits tester, a model.

**Trigger.** 8 ranks with a tiny state emit 640 MiB each, and call `worker.log`. Compaction merges that into segments of 512 MiB. Then `stepmark
export`.

**Symptom.** Peaks of 5.5 and 6.2 GiB. Segments reach 1 GiB and each thread holds up to three, so the bound by reading is over 16 GiB, also on a small
machine.

**Cause.** `CheckpointReader._choose_thread_count` (`export/checkpoint_reader.py`) counts only the parts. `CommittedView.read_output`
(`reader/view.py`) downloads a whole segment, and `_RankExporter.copy_output` joins a second copy without the metrics.

**Elsewhere.** `stepmark archive` uses the same threads. `output` and `metrics` took 900 MB for 1.8 GB of one rank's output, although they "read up to
64 MiB ahead".

**Test.** `tests/known_bugs/limits/export_memory_ignores_output.py`, an expected failure. No fix has been tried.
