# No coordinator led during a notice, because each left the election to another

**Found by** the simulator's reclaim seed 101,011,434. It was not reproduced on real processes.

**Symptom.** An overloaded leader got SIGTERM and released the leadership, just after its only unsignalled standby had been lost. Nobody led for 15 s, so the signalled commands gave up with their data.

**Cause.** The old leader still counted the lost standby as its successor. The other standby deferred to the old leader, whose last report named enough agents while it had one fewer.

**Fix.** A coordinator no longer defers to the agent count of a draining one, which starts no election itself.

**Test.** `test_standby_does_not_leave_the_election_to_a_signalled_coordinator`.
