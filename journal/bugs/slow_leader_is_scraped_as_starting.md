# `metrics` reported a running job with a slow leader as `starting`

- **Found by** the network tester, a model, with the leader's packets delayed by 2.5 s while it committed.
- **Cause.** The wait for the leader ends after 7 s, and a standby's own state was taken for the job's.
- **Fix.** That state does not count while the standby hears a leader, so a scrape has `stepmark_up 0`. Without `--port`, no scrape's timeout applies, and the command waits 30 s.
- **Test.** `test_prometheus_does_not_take_the_state_of_a_slow_leaders_standby`.
- **Cost.** Without `--port`, the command exits 1 if the leader is silent for 30 s and still counts as live, which takes a failure timeout above 60 s.
