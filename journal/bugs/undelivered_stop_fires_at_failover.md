# A failed `stop` ends the job at a later failover

**Found by** the history tester, a model. In a partition, `stop` reached only a standby and exited 1. The job ran on after the partition, and stopped
once that standby led. `drain` did the same in the simulator. 0.3.0 has it too.

**Cause.** Each coordinator keeps a request for the whole launch, so that it survives a failover, whether or not the leader has it.

**Fix.** A coordinator's heartbeat has its stop and drain requests. A standby drops one that a leader with a quorum lacks, once no sender has repeated
it for `--failure-timeout`. A drain after SIGTERM is kept, because its machine leaves regardless. A late `checkpoint` only adds a commit, leases
expire, and standbys keep no `pin` or `rollback`.

**Second fix.** A standby that was elected before it heard from a leader still applied the request. A coordinator without a quorum now also drops a request that no leader
has confirmed, 1.5 T after its last repetition. My first choice, T, dropped a request that arrived just as the leader lost power, because that failover takes a little longer.

**Tests.** `test_undelivered_stop_has_no_effect_if_the_leader_fails_during_the_partition`, `test_request_that_never_reached_the_leader_has_no_effect_after_a_failover` and `test_request_that_the_leader_has_long_kept_survives_a_failover`.

**Cost.** Two fields in the heartbeat. A request can still take effect up to 1.5 T after its command has given up, or later if a leader with a quorum has received it.
