# Healthy machines never exited if the leader crashed as the job ended

**Found by** the history tester, a model. One to three of six machines still waited for a quorum 70 s after the job had finished.

**Cause.** Each machine ends its storage node once it has seen the outcome, and only a leader reported one.

**Fix.** A storage node reports that its record is committed with an outcome. A coordinator that does not lead fetches that record at once
(`coordinator/committed_outcome.py`), and reports the outcome while no quorum is left. It does so only for its own launch, only to the
launchers that the outcome names, and not before the last archive copy.

The history tester's leads had a related fault, which the simulator confirmed: the outcome named only the launchers that the last leader had
heard, so a coordinator that was cut off reopened the job when it led. The outcome now names all launchers of the recorded launch.

**Test.** `tests/simulation/test_job_end_scenarios.py`. The script holds.

**Cost.** Each standby reads the record once for each commit after the outcome. Not measured.

**Not covered.** The only coordinator crashes when every remaining machine has neither a storage node nor a witness.
