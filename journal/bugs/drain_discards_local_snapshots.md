# A drain completed while the recovery uploaded that machine's local snapshot

**Found by** the fleet tester, a model.

**Symptom.** A worker ended together with its machine's notice. The command exited within 0.5 s, and the job returned to step 18 instead of 87.

**Cause.** Only ranks and rewrites made a machine busy, and there are no ranks during that commit.

**Fix.** `SetCommit.list_needed_agents` counts too. If a notice makes the leader repeat that commit, it keeps the snapshots. See [the design](../repair-plan.md).

**Cost.** The drain takes one upload longer.

**Tests.** `test_drain_waits_for_the_commit_of_the_local_snapshot_of_its_machine` in `tests/simulation/test_evacuation_scenarios.py`.
