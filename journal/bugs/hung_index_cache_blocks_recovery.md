Status: open without a healthy spare, and before `status` names the disk.

# A hung disk under a rank blocked the next recovery for 5 minutes

**Found by** the tester of the core, a model, with each `--dir` on a FUSE mount whose server was stopped. Release 0.5.0 has it too.

**Symptom.** A job with a file dataset ran on with a hung disk, which `status` named. After the kill of another worker it was `recovering` for 300 s, although two spares were idle.

**Cause.** The rank stayed on that machine, and its new worker blocked in the `open` of its index cache. [Only the writes](hung_disk_blocks_index_cache.md) have a timeout.
A slow rank could also move to a spare with a hung disk, which the simulator showed.

**Fix.** Spares that no other rank needs take the ranks of machines with a `disk_error`. Evicted, quarantined and extra agents do not. No rank moves to such a machine for speed.
The script's recovery and next commit took 7 s, **measured** once.

That fix was [incomplete after an exception](displaced_rank_gets_hung_disk.md).

**Cost.** One download for each such rank, also in a job without a file dataset.

**Not tried.** A timeout for the reads would cover the open cases. But after a short stall of a shared file system, all ranks would then scan the whole dataset again.

**Tests.** `test_rank_leaves_a_faulty_disk_only_for_an_unneeded_healthy_spare` and `test_slow_rank_does_not_move_to_a_spare_with_a_hung_disk`.
The expected failure is `test_dataset_opens_while_the_reads_of_its_cache_hang`.
