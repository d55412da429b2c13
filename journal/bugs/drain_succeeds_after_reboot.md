# `drain` exited 0 while a rebooted machine still held fragments and a vote

**Found by** a tester, a model.

**Cause.** After a power loss, the old launcher's processes look live for up to one failure timeout. Its drain looked for
storage nodes of that launcher, and for silent ones. The disk was live under the new launcher, so the drain found no node
and was complete.

**Fix.** A drain covers the machine's nodes under any launcher, and is not complete while the machine has a process that
is not draining. The command then drains the new launcher.

**Test.** `test_drain_of_the_old_launcher_does_not_complete_after_a_reboot` in `tests/simulation/test_drain_scenarios.py`.

**Cost.** None.
