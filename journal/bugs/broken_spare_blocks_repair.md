# A spare with a wiped or full disk blocked all repair

**Found by** the storage tester, a model. Each repair failed on the spare and went to the same spare again. The status had no message.

**Cause.** The leader offered only spares while one existed, and always the first. The agent's temporary files needed a directory
that only its start created.

**Fix.** An agent whose task has failed gets no other for 120 failure timeouts, unless all have failed; they then take turns. The
ranks' agents help when no spare is left. The agent creates its directory again, and `status` shows the last error of a repair.

**Tests.** `test_repair_moves_away_from_a_spare_that_cannot_do_it` in the simulator fails without the exclusion, and
`test_status_names_the_error_of_a_repair_that_no_agent_can_do` covers the message. The script holds, also with `--fault full`.

**Cost.** After a failure that was not the spare's fault, repairs may run beside a rank for 10 minutes.
