Status: open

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

**Test.** `tests/known_bugs/scale/slow_leader_refuses_readers.py`, an expected failure. No fix has been tried.
