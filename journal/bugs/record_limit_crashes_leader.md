# Once the control record reached 64 MiB, every leader crashed

**Found by** the scale tester, a model, with 255 retained checkpoints of 263 kB. Nothing committed, and the status said `recovering`.

**Cause.** Retention counted milestones and disk space, but not the record, which must fit into one frame.

**Fix.** `quorum/record_size.py` has two limits. A milestone is skipped, and a pin refused, if the record would exceed 56 MiB with all
of `--keep-checkpoints`. If a commit would still exceed 62 MiB, the job fails and names the remedies; a resume with a lower
`--keep-checkpoints` then works. Retiring checkpoints silently would have broken the option's promise.

**Tests.** `tests/simulation/test_record_size_scenarios.py`, with small limits, fails without each check. The script holds.

**Cost.** The leader encodes the record once more for each commit (not measured).

**Superseded** by [manifest-files.md](../manifest-files.md): the record no longer grows with the checkpoints, so these limits and their tests are gone.
