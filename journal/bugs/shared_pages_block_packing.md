# Shared pages inflate a rank's peak, so a job without spares waits

**Found by** the tester of assumptions, a model.

**Trigger.** A worker holds 1 GiB and forks idle children. With `--mapped`, it maps, reads and unmaps a file of 1 GiB several times at once. Then a
machine is lost. The script scales the count to 60% of `MemTotal`; by calculation, 8 loader processes and 2 GB suffice on 32 GB.

**Symptom.** With over 85 GB available, the job waits: `no machine has a free slot and the memory for 1 rank of up to 84.12 GB`.

**Cause.** `_read_tree_peak` in `agent/memory_usage.py` adds each process's `VmHWM`, which counts copy-on-write pages in every child. It subtracts the
current `RssFile`, but `VmHWM` includes earlier mappings. The record keeps that peak.

**Elsewhere.** By reading: `PrestartMemory.update_policy` treats the excess as future growth and discards standbys. After unmapping, `MemoryMode`
moves snapshots to disk needlessly.

**Fix.** `agent/process_memory.py` measures both parts.

- Children count with their proportional share (`Pss_Anon`) of what the worker does not map. That walks page tables, so a thread does it, within 1% of
  a core, and only for a worker with children. Reading them in the agent's loop could delay heartbeats by seconds. A fault count would be cheaper, but
  misses huge pages and the copies that the worker's own writes leave to the children.
- The agent keeps each process's peak from the set-up on. When the mapped pages have fallen since the last sample, it ignores and resets `VmHWM`.

**Cost.** A child's peak between two measurements is not seen, nor the worker's in a second in which it unmaps a file. A file that is mapped, read and
unmapped entirely between two samples still counts.

**Test.** The last two tests of `tests/unit/agent/test_memory_usage.py`. The script holds in both variants.
