# Storage machines rebuilt nothing while no worker machine was up

**Found by** the fleet tester, a model.

**Symptom.** All worker machines were lost, and then one of seven storage machines. `redundancy` was still 1 after 75 s.

**Cause.** Repair agents ran only after the job's end.

**Fix.** A machine with `--agents 0` runs one from its start, and the leader uses it like a spare. See [the design](../repair-plan.md).

**Cost.** One more process on each such machine.

**Tests.** `test_storage_machines_repair_and_evacuate_while_no_worker_machine_is_up` in `tests/simulation/test_repair_scenarios.py`, and `tests/unit/agent/test_repair_node.py`.
