# A restart of the coordinator retired the checkpoint that `export` was reading

**Found by** a tester of the archive, a model. After SIGKILL to the only coordinator, the read failed with `the job retired the checkpoint`.

**Cause.** Leases were only in memory, and the restarted coordinator committed before the reader's next renewal.

**Fix.** The record lists `leased_steps`. In its first term, a coordinator of the same launch retains them for 3 s, in which the readers renew.

**Test.** `test_restarted_coordinator_retains_a_leased_checkpoint_until_its_renewal_is_overdue`.

**Cost.** One write of the record for each new lease in a running job. A crash before that write commits still [loses the lease](crash_loses_unrecorded_lease.md) until its renewal.
