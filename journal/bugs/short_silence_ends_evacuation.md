# A short silence of a remaining machine ended an evacuation

**Found by** the simulator's random notices.

**Symptom.** One of the two remaining machines was cut off for 6 s. The outcome committed at once, and the signalled commands exited with the data.

**Cause.** For that moment, too few domains seemed to remain. The fix for [machines that were just lost](lost_machines_delay_stop.md) had removed the grace period.

**Fix.** A node that has been live during the notice counts for three failure timeouts, also in the generation that its silence begins, unless SIGTERM has reached every live machine.

**Cost.** If that machine is gone for good, the stop takes two failure timeouts longer.

**Tests.** `test_evacuation_outlasts_a_short_silence_of_a_remaining_machine` in `tests/simulation/test_evacuation_scenarios.py`.
