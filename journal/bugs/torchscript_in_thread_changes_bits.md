# A recovery changed the bits of a TorchScript module that another thread called

**Found by** the tester of the client-side fixes, a model. The weights differed, with exit code 0.

**Cause.** The flag that `torchscript_resume_changes_bits.md` first used is thread-local.

**Fix.** `worker.steps` turns the profiling mode off, which is global. Each call then gives the same bits, after 0, 1 or 3
earlier calls.

**Test.** `test_recovery_gives_the_bits_of_a_run_without_one[script]` in `tests/cluster/pytorch/test_plain_results.py`. The
tester's script holds.

**Cost.** None.
