# A notice lost a job that a kill would not have lost

**Found by** the scale tester, a model.

**Symptom.** Three of eight machines got a notice during an upload. It committed with three fragments of each part on them and parity 2, and the job could not resume after the reclaim. `status` showed `redundancy` 0.

**Cause.** Only complete drains aborted an attempt, and the status turned any negative redundancy into 0.

**Fix.** `StorageMap.may_replace` is checked before each commit and rewrite, and an upload whose placement fails it is repeated at once. The status counts no signalled machine. See [the design](../repair-plan.md).

**Cost.** The bytes that the upload had sent.

**Tests.** `test_upload_onto_signalled_machines_does_not_replace_a_safe_checkpoint` and `test_status_counts_no_signalled_machine_and_tells_the_newest_checkpoint_apart` in `tests/simulation/test_evacuation_scenarios.py`.
