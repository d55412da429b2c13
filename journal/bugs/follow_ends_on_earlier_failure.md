# `output --follow` exited 0 at a failover while the job ran on

**Found by** the history tester, a model. A launch with `--keep-serving` failed, a standby's machine was cut off, and
the others resumed the job. When the new leader paused, the follower ended with part of the output.

**Cause.** The standby's reply was the only one with a generation. `merge_status` kept its `failed`, although the
follower had seen a newer generation. `stop` and `checkpoint` accepted it too.

**Fix.** That of [stop_succeeds_after_pause.md](stop_succeeds_after_pause.md). The follower's first record also counts
as a reply with a quorum.

**Test.** `test_follower_ignores_an_outcome_older_than_its_record` in `tests/unit/reader/test_follower_outages.py`.
The tester's script passes, also with `checkpoint` during the failover.

**Cost.** None beyond that fix's.
