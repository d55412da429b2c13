# `stop` exited 1 although it had stopped the job, if the leader was silent at its start

**Found by** the tester of the control fixes, a model. The leading coordinator was paused, and `stop` started before
the failover. It was a regression of the fix of [stop_succeeds_after_pause.md](stop_succeeds_after_pause.md).

**Cause.** Each poll waited 3 s for the silent leader. The successor committed the outcome right after its election,
and the storage nodes exited, so no poll saw a quorum.

**Fix.** A command carries a random `client_id`. The leader notes the ids that it has received when it decides the
outcome, and lists them in `confirmed_client_ids` once that is committed. A quorum has then accepted the outcome since
the command began, so it is not an earlier launch's. A request that arrives between the proposal and the commit does not
count, because the acceptances may have been delayed during a whole other launch.

**Test.** `test_successor_confirms_its_outcome_...` and `test_outcome_is_not_confirmed_...` in
`tests/simulation/test_stop_scenarios.py`, and `test_stop_accepts_an_outcome_that_was_proposed_after_its_own_request`
in `tests/unit/cli/test_repeated_commands.py`. The tester's script passes.

**Cost.** One new field in `Command` and one in `JobStatus`. Nothing stored changes.
