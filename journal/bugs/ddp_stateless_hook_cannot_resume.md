# A DDP job could not resume if its hook had no state

**Found by** the client tester, a model. A hook that compresses each bucket failed the replay check.

**Cause.** The buckets were fixed before the first step only for a hook with a state. A new process otherwise starts with
other buckets.

**Fix.** They are fixed for every hook.

**Test.** `test_recovery_gives_the_bits_of_a_run_without_one[hook]` in `tests/cluster/pytorch/test_plain_results.py`. The
tester's script holds.

**Cost.** None.
