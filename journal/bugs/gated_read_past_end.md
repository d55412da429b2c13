Status: fixed. 0.5.0 has the same code.

# An agent crashes when its last gated stream fails

- **Found by** the tester of the clients' history, a model. It showed in both runs of one random schedule on real processes. Two directed runs without a killed holder did not show it. The unit test fails at the same line.
- **Symptom.** During a drain, two machines with slow links got a notice, and a storage node was killed. A repair raised `ValueError: negative count` in `StripeCopy.load_ranges`. The agent restarted, and the job recovered. No check of states or output failed.
- **Cause.** `GatedSender._iterate_rounds` tests its condition before it reads replies and yields. Both can close the last unfinished stream. If all stripes were read ahead and the deadline has passed, as it has without a rate, `_run_round` then reads a stripe beyond the share.
- **Fix.** `_run_round` returns if no stream is unfinished and all stripes are read, which ends the loop. It has no cost.
- **Test.** `test_last_stream_fails_after_all_stripes_were_read_ahead` failed without it.
