# A new job without spares waited after a loss before its first step

- **Found by** the developers of [packed ranks](../packed-ranks.md), models, as a known limit.
- **Cause.** No rank was packed without a measured peak. The leader's loss before the first checkpoint also lost the peak of its machine's rank.
- **Fix.** An unknown peak is 12 times the most that an agent has used during a set-up, or 4 times the largest known peak. Packing without any estimate was rejected by reading:
  a worker that is killed before its first step teaches nothing, and repeated kills would fail a job that could have waited. For that reason, one kill also ends the estimates.
- **Tests.** `test_new_job_survives_a_loss_before_its_first_step` and the two after it.
- **Cost.** A step that needs more than the estimate may cost one killed worker. A job without that much room still waits.
