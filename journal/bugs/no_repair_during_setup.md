# Nothing was rebuilt while the ranks ran their set-up

**Found by** the fleet tester, a model.

**Symptom.** With a set-up of 60 s and a loss every 40 s, the third loss destroyed the checkpoint.

**Cause.** No repair started or committed until every rank ran. Each new generation also cancelled all rewrites, and no archive copy went on.

**Fix.** Repairs and archive copies yield only to downloads that are not being retried. A rewrite that the record lists outlasts its generation. See [the design](../repair-plan.md).

**Cost.** One more write of the record for rewrites that last over half a failure timeout. Their writes may delay the syncs of an election. A new leader still starts them again.

**Tests.** `test_lost_fragments_are_rebuilt_during_the_setup`, `test_archive_is_written_during_the_setup` and `test_repair_outlasts_generations_that_are_shorter_than_one_rewrite` in `tests/simulation/test_repair_scenarios.py`.
