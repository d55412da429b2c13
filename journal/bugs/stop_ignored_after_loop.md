# `stop`, `drain` and SIGTERM had no effect after the loop

**Found by** the recovery tester, a model, with a long evaluation after the loop.

**Cause.** The leader ended a generation only at a held checkpoint, and none follows the final one.

**Fix.** It ends the generation one failure timeout after the request if a rank is past its loop. The delay lets a job finish
that is about to return.

**Test.** `tests/simulation/test_stop_scenarios.py`, also for a resume from the final checkpoint. The script holds.

**Cost.** The code after the loop runs again from its start, as after a failure.
