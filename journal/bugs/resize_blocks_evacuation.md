# A notice during a resized job's set-up moved none of the newest checkpoint

**Found by** the fleet tester, a model.

**Symptom.** Three of eight machines were reclaimed 30 s into a set-up of 60 s, and the newest checkpoint was lost.

**Cause.** A finished rewrite was held back until its rank had restored. A resharding rank reads only after its set-up.

**Fix.** The rewrite commits at once, and `restoring_keys` keeps the old fragments until the ranks run. If a rank has begun to read an object that then disappears, a new generation starts. See [the design](../repair-plan.md).

**Cost.** Replaced objects take disk space twice during a set-up. An agent starts a download again if its object is replaced.

**Tests.** `test_notice_during_the_setup_of_a_resized_job_moves_the_newest_checkpoint` in `tests/simulation/test_evacuation_scenarios.py`.
