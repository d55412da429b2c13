# The exits after a stop left three voters, one of them on a reclaimed machine

- **Found by** the coordinator's tester, a model, on real processes. Earlier commits of this round have it too.
- **Symptom.** Five of nine machines got SIGTERM during a `stop`. Their data moved, and no command said to keep its `--dir`. The other four then needed `--accept-bare-majority`, and the parity was 1.
- **Cause.** After the outcome, two machines without a notice exited before a signalled one. The leader took that for a loss, and began an evacuation to the last two machines, in which the signalled one keeps its vote.
- **Fix.** Nothing is evacuated once the commands exit: after the outcome and the last archive copy, unless the job is served.
- **Test.** `test_exits_after_the_outcome_cost_no_votes_if_a_signalled_machine_exits_last`.
- **Cost.** None. Such a command had already stopped waiting for the leader.
