# Simultaneous notices moved the data onto the other signalled machines

**Found by** the fleet tester, a model.

**Symptom.** Five of ten machines got SIGTERM within 0.5 s. A reclaim after the first move of each object left the checkpoint unreadable.

**Cause.** A rewrite kept the placement of its start, and nothing examined its result.

**Fix.** A task whose placement has more signalled nodes than parity is cancelled, and a result is checked like a checkpoint. See [the design](../repair-plan.md).

**Cost.** Such a task starts again from its first byte.

**Tests.** `test_rewrites_store_nothing_on_machines_whose_notice_follows_their_start` in `tests/simulation/test_evacuation_scenarios.py`.
