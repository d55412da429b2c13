# A tensor in an object collective failed every resume

**Found by** the PyTorch tester, a model. `all_gather_object` of a loss failed the replay check, also in the trial restore.

**Cause.** A pickle holds a storage's address, so the check skips object collectives. It recognized them by the calling
frames, and a frame of `torch._dynamo` hid those. For the same reason it skipped the job's own int32 collectives.

**Fix.** The search passes over that frame. A reference of an earlier release summed other collectives, so the first
resume after the upgrade does not compare the inputs of a step that uses `torch.distributed`. It compares the rest.

**Test.** `test_recovery_gives_the_bits_of_a_run_without_one[evaluation]` in `tests/cluster/pytorch/test_plain_results.py`.
The script holds.

**Cost.** None.
