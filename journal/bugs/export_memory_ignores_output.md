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

**Fix.** The number of threads follows the largest part or segment, and the export writes the emitted ranges without joining them. One thread still
holds two segments, as do `output` and `metrics`: a segment's digest is checked before any of it is used. The manual now says so.

**Cost.** Output in segments of over 128 MiB is copied by fewer than 8 threads.

**Test.** `test_ranks_with_large_output_are_copied_one_at_a_time` in `tests/cluster/tools/test_export_command.py`. The script holds.
