Status: open

# One forgotten serving command makes an extension exit 0 without a step

**Found by** the tester of the operator's tools, a model. Five machines served a finished job. Four were started again with a target and more steps,
while the leader's kept serving. They printed `finished` with the old step, and exited 0. The manual says to end all serving commands first.

**Cause.** A leader without a target applies any outcome, and a launcher takes `finished` for its own unless `superseded_launch_ids` says otherwise.

**Why it is open.** The same answer is right for a late machine of the finished launch, and for a serving machine that restarts with its target. Changes to
that distinction have caused [several](serving_restart_reopens_job.md) [bugs](restarted_leader_reopens_served_job.md). No data is lost.

**Test.** `test_serving_leader_does_not_report_its_outcome_to_a_majority_with_a_target` is expected to fail.
