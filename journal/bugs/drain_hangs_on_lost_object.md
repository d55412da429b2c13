# After `--accept-lost-output`, `drain` and SIGTERM never completed

**Found by** the storage tester, a model. The machine held one of the remaining fragments of a lost segment.

**Cause.** The drain waited for a repair that cannot succeed.

**Fix.** It ignores objects that are lost even if every absent holder returns.

**Test.** `test_drain_does_not_wait_for_an_object_that_is_lost` in `tests/simulation/test_drain_scenarios.py`. The script
holds.

**Cost.** None.
