# A leader with a round trip of 15 s commits nothing

Status: open.

- **Found by** the author of [the fix for slow leaders](slow_leader_refuses_readers.md), a model. The network tester found the cause.
- **Symptom.** With `--failure-timeout 30` and all of the leader's packets delayed by 15 s, no checkpoint was committed in 210 s, and no standby took over.
  The attempt aborted with `did not confirm its fragments`. With the default timeout and 2.5 s, a standby took over within 7 s.
- **Cause.** The leader repeats its directives whether or not the previous ones have left. That exceeds what TCP sends in such a round trip: after 50 s,
  each relay's connection had 310 to 360 KB queued, and a window of 34 to 40 segments. Requests wait behind them until they count as stalled.
  The simulator, whose delayed links have no window, commits with half of the failure timeout.
- **Not tried.** A channel could keep only the newest directive for each process while data is unsent. Dropping all messages instead would drop the requests too.
  A reader's eight round trips would remain.
- **Test.** `tests/known_bugs/known_cluster/long_round_trip_blocks_commits.py`.
