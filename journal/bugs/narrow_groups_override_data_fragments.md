# `--data-fragments 32` gave 24+8 on 128 machines

- **Found by** the coordinator's tester, a model, in the simulator, while restoring a test of the code 32+8. No release had it.
- **Symptom.** Checkpoints took 7% more bytes than requested, and each object had holders in two groups.
- **Cause.** The [groups' width](../holder-sets.md#a-width-that-follows-the-fleet) followed the fleet whatever the option said, and a code narrows before it takes nodes of another group.
- **Fix.** A group is as wide as the requested code, up to the width that it had before.
- **Test.** The case with 32 data fragments of `test_job_survives_the_loss_of_as_many_holders_as_it_has_parity`.
- **Cost.** Such a job is again as exposed to an unnamed rack as with 0.5.0.
