# A deposed leader logged old events, and the report counted them

**Found by** the tester of the guards, a model. After a pause of 30 s, `report --events` showed 31 lost seconds instead of 7, or a failure of healthy machines.

**Cause.** A leader logged without a quorum, with the time of the write. A leader that was cut off did the same.

**Fix.** Events wait in the coordinator, with the time of their decision, until it has a quorum. After a pause, that needs a new commit. They are dropped if it then finds another leader's timeline in the record.
Ignoring late events in the report instead would compare two machines' clocks, and leave false failures in the log.

**Cost.** A leader whose quorum never returns does not log what it saw meanwhile. `status` still shows it.

**Test.** `test_deposed_leader_logs_no_event_of_its_generation` and `test_leader_logs_a_failure_once_its_quorum_returns` in `tests/simulation/test_stale_coordinator_scenarios.py`.
