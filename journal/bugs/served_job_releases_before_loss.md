# A served job released signalled machines before it had noticed a loss

- **Found by** the simulator, in seeds 101,040,911 and 101,041,495, whose checker excused it.
- **Symptom.** As many machines as the parity exited at once, without moving data. Another had just failed silently, so the job was lost.
- **Cause.** The leader counted a machine as remaining until its failure timeout.
- **Fix.** The release waits until each other storage node has reported since the last notice, or has timed out. The leader's own pauses do not count as reports.
- **Test.** `test_served_job_notices_a_loss_before_it_releases_machines` in `tests/simulation/test_last_machines_scenarios.py`. The checker now excuses only a loss after the last notice.
- **Cost.** One heartbeat, which the release already waited for, or one failure timeout if a machine is silent.
