# Reboots left fragments that filled the disks, and repairs then failed

- **Found by** a tester, a model, on real processes. No release had it.
- **Symptom.** Six machines had disks of 200 MiB, and pins took 54% of them. Each machine in turn was down for longer than the repair delay. The second repair failed with `No space left on device`, so `redundancy` stayed at 1. With all machines back, a checkpoint took 35 s instead of 2.
- **Cause.** A [repair of single fragments](../fragment-repairs.md) keeps the key, so a holder that returns keeps its fragments until the object is retired. For pins, milestones and output, that may be never. The only limit allowed nearly twice the stored bytes, whatever the disks' size.
- **Fix.** Repairs store whole objects, which frees the old key, while the job takes over 25% of the capacity or the replaced fragments over 5%. The second limit leaves room for milestones that are added later. Alone, it failed at the third reboot: 5% of six disks can be 30% of one.
- **Test.** `test_repair_leaves_no_fragment_on_a_former_holder_if_the_disks_are_half_full` and `test_fragments_on_former_holders_take_a_bounded_fraction_of_the_disks` in `tests/simulation/test_fragment_repair_scenarios.py`.
- **Cost.** Beyond either limit, a repair moves as many bytes as in 0.5.0. Fragments of destroyed disks count toward the 5% too.
