# A finished drain was forgotten when the coordinators restarted

**Found by** the history tester, a model. A drained machine with `--keep-serving` got a vote and fragments again.

**Cause.** Drains existed only in the coordinators' memory.

**Fix.** They are in the record, by machine and launcher. A complete one is never suspended, and ends only when another
launcher runs on that machine.

**Test.** `test_drain_outlasts_every_coordinator_and_ends_with_the_launcher` in `tests/simulation/test_drain_scenarios.py`.
The script holds.

**Cost.** Up to two more record writes for each drain.
