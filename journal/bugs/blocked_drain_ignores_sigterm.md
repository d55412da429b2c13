# SIGTERM never ended a machine whose data could not be moved

**Found by** the author of [the list of waits](../waits.md), a model, by reading. It was reproduced only in the simulator.

**Cause.** With full disks elsewhere the drain stays pending, and the launcher took the state `running` for progress.

**Fix.** The status has `drain_error` once the machine has no rank and a repair fails. After three failure timeouts of that, the
command exits 75 and says that its directory is needed.

**Test.** `tests/simulation/test_stop_scenarios.py` and `tests/unit/launch/test_blocked_drain.py`.

**Cost.** One failed repair, followed by a retry of over 15 s,
also ends the command undrained.
