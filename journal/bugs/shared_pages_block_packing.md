Status: open

# Shared pages inflate a rank's peak, so a job without spares waits

**Found by** the tester of assumptions, a model.

**Trigger.** A worker holds 1 GiB and forks idle children. With `--mapped`, it maps, reads and unmaps a file of 1 GiB several times at once. Then a
machine is lost. The script scales the count to 60% of `MemTotal`; by calculation, 8 loader processes and 2 GB suffice on 32 GB.

**Symptom.** With over 85 GB available, the job waits: `no machine has a free slot and the memory for 1 rank of up to 84.12 GB`.

**Cause.** `_read_tree_peak` in `agent/memory_usage.py` adds each process's `VmHWM`, which counts copy-on-write pages in every child. It subtracts the
current `RssFile`, but `VmHWM` includes earlier mappings. The record keeps that peak.

**Elsewhere.** By reading: `PrestartMemory.update_policy` treats the excess as future growth and discards standbys. After unmapping, `MemoryMode`
moves snapshots to disk needlessly.

**Test.** `tests/known_bugs/assumptions/shared_pages_block_packing.py`, an expected failure. No fix has been tried.
