Status: open

# A crash of the coordinator loses a lease that no record lists yet

**Found by** the author of the fix for [restarted_coordinator_forgets_lease](restarted_coordinator_forgets_lease.md), a model. Only the simulator has shown it.

**Cause.** A reader starts without waiting for the write of `leased_steps`. After a crash before that write, a commit may precede the next renewal,
and retire the checkpoint. The read then fails with `the job retired the checkpoint`.

**Why it is open.** The window is one write of the record, and a reader that waited for it could lose the checkpoint meanwhile too.

**Attempt.** A coordinator leased every checkpoint of the record for the first 3 s of its first term. The test passed, but a failover without any reader then
retained more than `--keep-checkpoints`, and at least 18 election and lease scenarios violated the simulator's `bounded` invariant. It was undone.

**Test.** `test_lease_survives_a_crash_before_its_record_is_committed` is expected to fail.
