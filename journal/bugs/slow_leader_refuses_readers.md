# Readers find "no leader with a quorum" while that leader commits

**Found by** the scale tester, a model.

**Trigger.** The leader's packets are delayed by 1.2 s. With `--longer`, by 3.2 s, and `--failure-timeout` is 30.

**Symptom.** `output`, `checkpoints` and `verify` fail after 15 s with `the job has no leader with a quorum:`, while seven checkpoints commit. With
`--longer`, `status` fails too, the message ends in `standing by`, and they take 13–22 s instead of the documented 10 s.

**Cause.** `coordinator/node.py:_confirm_quorum` gives its probe 0.8 s, up to 4,000 workers. `reader/client.py:_query_coordinators` gives the
handshake and reply 3 s, discards a late reply, and skips that busy address in the next request. `reader/job.py:_wait_for_leader` then prints a
standby's message. No option changes these timeouts.

**Elsewhere.** By reading, `export`, `archive`, `pin`, `rollback` and `metrics` use the same client. The leader's own
machine gets repairs, which slowed it in the large run.

**Fix.** The leader's probe lasts up to one failure timeout, and ends early once no quorum reports. Each reply states the failure timeout, and a
standby's also whether it hears a leader. While one does, or while nobody has answered, the client waits for its pending queries, each of whose
messages may take one failure timeout. The handshakes of relays and coordinators have that timeout for each message too. A reader renews its leases
without waiting for the previous reply.

A first version failed with a timeout of 30 s and a delay of 15 s. TCP then delivers the reports in bursts, between which the leader claimed no
quorum, and one request outlasted the reader's 10 s. Now a probe and a standby's hint need only reports within the failure timeout, and a read repeats its request for six
more timeouts while the job has a leader.

**Measured.** With half of the default timeout as the delay of all of the leader's packets, nine readers, `stop`, a join, a notice and SIGTERM to all
machines worked. Readers took 16 to 58 s. With a timeout of 12 s they took 41 to 74 s, and with 30 s 4 to 6 minutes, while the delay also aborted checkpoints.
In one of those two runs, `output` and `export` still ran when the script ended after 6.5 minutes. After the loss or pause of all three coordinators' machines with a timeout of 30 s, a successor led after 21 and 34 s. An earlier report
of 268 s did not repeat.

The network tester, a model, then found that the wait ignored `--timeout`, and outlasted a Prometheus scrape, if the leader was paused and the failure
timeout was 120 s. Both now set `Job.deadline`, which ends it. `status` has no timeout, and waits up to half of the failure timeout.

**Rejected.** A wait of one failure timeout for every silent coordinator: with a long timeout, one host that is switched off would delay each `status`
without a leader.

**Test.** `tests/unit/reader/test_leader_preference.py`, and the probe in `tests/unit/coordinator/test_notice_work.py`. The script holds, also with
`--longer`.

**Cost.** If no coordinator answers or refuses, a command fails after 5 s instead of 3, or after up to two failure timeouts if the job has answered it
before. A leader whose majority has just fallen silent answers only after up to one failure timeout. A command makes about eight round trips, so it is slow while the leader is.

**Left.** A command that reaches only the leader cannot know a longer failure timeout before the first reply, and waits 5 s for each message. The
launcher's `Succession` and the commands' `ControlClient` still search separately. They share the resolver, the connections' code and the timeout.
