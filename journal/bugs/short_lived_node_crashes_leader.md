Status: open

# A new storage node that exits during a staged write crashes the leader

**Found by** the control plane tester, a model.

**Trigger.** A storage node joins while a manifest is staged. It exits in the tick in which that manifest becomes durable. The script prolongs the
staging with failing manifest writes, and the tick with a pause of 4.5 s, below half of the failure timeout.

**Symptom.** The leader exits with a `KeyError` traceback. A failover follows, and all ranks roll back. No committed data is lost.

**Cause.** `CoordinatorMachine.handle_tick` calls `Proposer.handle_reports` before the leader updates `storage_set`. `Proposer._release_write` in
`quorum/proposer.py` thus lists a node that is neither live nor named, and `update_node_names` in `quorum/identities.py` looks it up in
`absent_names`.

**Elsewhere.** Any node that the committed record does not name, such as one that returns after its repair, and then times out or is excluded.

**Test.** `tests/known_bugs/control/short_lived_node_crashes_leader.py`, an expected failure. No fix has been tried.
