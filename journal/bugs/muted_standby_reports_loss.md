# A worker that was cut off from the leader advised abandoning a healthy job

**Found by** the control plane tester, a model. It printed the command that resumes from the archive's older step.

**Cause.** A muted standby has no storage reports, and so found no majority of the voters in its record. Any standby's record may also be hours old.

**Fix.** A muted standby reports no `loss`. `Campaign.find_current_record` withholds a standby's record while another coordinator has a quorum or a node has a later one. The loss,
the missing quorum, the successors and the announcements all use it.

**Cost.** None.

**Test.** `test_muted_standby_reports_no_loss` in `tests/simulation/test_stale_coordinator_scenarios.py`.
