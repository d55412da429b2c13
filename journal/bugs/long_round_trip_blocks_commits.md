# A leader with a round trip of 15 s commits nothing

Status: fixed. Such commits are slow.

- **Found by** the author of [the fix for slow leaders](slow_leader_refuses_readers.md), a model. The network tester found the cause.
- **Symptom.** With `--failure-timeout 30` and all of the leader's packets delayed by 15 s, no checkpoint was committed in 210 s, and no standby took over.
  The attempt aborted with `did not confirm its fragments`. With the default timeout and 2.5 s, a standby took over within 7 s.
- **Cause.** The leader repeats its directives whether or not the previous ones have left. That exceeds what TCP sends in such a round trip: after 50 s,
  each relay's connection had 310 to 360 KB queued, and a window of 34 to 40 segments. Requests wait behind them until they count as stalled.
  The simulator, whose delayed links have no window, commits with half of the failure timeout.
  The statuses for the launchers add to that. Each small message takes a packet of the window, which was as low as 4.
- **Attempts,** **measured** with the tester's script, which waits 210 s for a commit:

  | The leader repeats | Result |
  |---|---|
  | Directives every 5 s, statuses as before | No commit in one run |
  | Both at fixed intervals of 1.2 s to 5 s | A commit in three of three runs. Rejected, because it delays every job with a long `--failure-timeout`. |
  | Eight statuses and four directives in a round trip | A commit in two of six runs, and in two more within 480 s |
  | **Two statuses and one directive in a round trip** | Four of four runs committed within 180 s, and three times in 480 s. `bc3e87d5` committed nothing in 480 s. |

- **Fix.** A coordinator reads the kernel's round trip of up to nine machines' connections, and uses their median. It repeats a status no sooner than half of that, up to T / 4, and a directive no sooner than twice that interval.
- **Cost.** None while the round trip is below two heartbeats, which is at least 0.4 s by default. Above that, a lost directive is repeated up to T / 2 later.
- **Left.** A commit and a reader each need about eight round trips.
- **Test.** `test_leader_repeats_few_messages_within_a_long_round_trip`.
