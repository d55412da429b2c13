# A recovery changed the bits of a TorchScript module

**Found by** the client tester, a model. The weights differed from the first update after a recovery, with exit code 0.

**Cause.** TorchScript runs a graph unoptimized once in each process, and then optimized, with other gradient bits. Five
calls of one module showed that.

**Fix.** `worker.steps` turns the profiling executor off (`torchscript_in_thread_changes_bits.md`). A job of rules version 1 keeps it, because its
stored references were computed with it.

**Test.** `test_recovery_gives_the_bits_of_a_run_without_one[script]` in `tests/cluster/pytorch/test_plain_results.py`. The
tester's script holds.

**Cost.** TorchScript modules run unoptimized; not measured.
