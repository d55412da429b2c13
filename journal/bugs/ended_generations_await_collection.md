# The leader kept every ended generation

**Found by** the tester of limits, a model.

**Symptom.** The leader grew by 0.16 MB with each recovery.

**Cause.** A callback of the archive's schedule referred to the `Leader`, and that cycle kept its record and directives. A coordinator collects garbage only after 500,000 new objects. In the simulator, 50 recoveries left 50 of them.

**Fix.** The callback refers only to the rewrites. 20 simulated recoveries now leave none of the coordinator's objects to the collector.

**Cost.** None found.

**Test.** `test_ended_generation_is_freed_without_a_garbage_collection` in `tests/simulation/test_churn_scenarios.py`.
