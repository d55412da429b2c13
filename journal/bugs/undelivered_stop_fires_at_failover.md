Status: open for a standby that is elected before it hears from a leader.

# A failed `stop` ends the job at a later failover

**Found by** the history tester, a model. In a partition, `stop` reached only a standby and exited 1. The job ran on after the partition, and stopped
once that standby led. `drain` did the same in the simulator. 0.3.0 has it too.

**Cause.** Each coordinator keeps a request for the whole launch, so that it survives a failover, whether or not the leader has it.

**Fix.** A coordinator's heartbeat has its stop and drain requests. A standby drops one that a leader with a quorum lacks, once no sender has repeated
it for `--failure-timeout`. A drain after SIGTERM is kept, because its machine leaves regardless. A late `checkpoint` only adds a commit, leases
expire, and standbys keep no `pin` or `rollback`.

**Tests.** `test_request_that_never_reached_the_leader_has_no_effect_after_a_failover` and `test_request_that_the_leader_has_long_kept_survives_a_failover`.

**Cost.** Two fields in the heartbeat. A standby that is elected before it hears from a leader still applies the request, which it cannot tell from a
delivered one.
