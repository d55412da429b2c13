# `output --follow` kept waiting after a job that was stopped while its leader was silent

**Found by** the tester of the control fixes, a model. The leader's machine lost power, and `stop` ran before the
failover. The follower exited 1 after 10 minutes, sometimes without the last commit's output.

**Cause.** A reader's lease lasts 3 s. Each renewal waited 3 s for the silent leader, and as long for the lock that the
follower's polls hold. So the lease lapsed, and the nodes exited before the follower had the outcome and the last record.

**Fix.** Renewals have their own client and lock, and return 50 ms after the first reply.

**Test.** `tests/unit/reader/test_lease_renewal.py`. The tester's script passes.

**Related.** A read that started while the leader was silent [got its lease late](late_reader_gets_no_lease.md).

**Cost.** A read that lasts over a second opens a second connection to each coordinator.
