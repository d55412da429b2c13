# `stop` exited 0 on a cut-off machine that had just woken, while the job kept committing

**Found by** the history tester, a model. A machine with `--keep-serving` was paused and cut off after a stop, and the
others resumed the job. `stop` ran on that machine as it woke.

**Cause.** `stop` accepted an outcome without a quorum after any reply that was not final. The woken standby first
reported `waiting`, and then the earlier launch's outcome.

**Fix.** `Job._confirm_outcome` decides for every command. An outcome counts if it has a quorum, or if its record is
at least as new as that of a reply with a quorum. Otherwise the state is `recovering`, and the message names the
outcome. Two replies pass unchanged: a query's last known outcome before any quorum, and, except for readers of
records, a failure that no record holds.

**Test.** `test_stop_accepts_only_an_outcome_as_new_as_a_quorum` in `tests/unit/cli/test_repeated_commands.py`. The
tester's script passes.

**Cost.** `stop` exits 1 if it reaches neither a leader with a quorum nor the one that committed the outcome after its
request ([stop_fails_after_failover.md](stop_fails_after_failover.md)), even if that request has stopped the job. On a
failed job without a quorum, `stop` and `checkpoint` wait for `--timeout`, or until 30 s after the machines exit.
