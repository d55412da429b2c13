# After a rollback, one request caused checkpoints without a pause

- **Found by** the tester at scale, a model.
- **Symptom.** A machine was lost during the upload for `stepmark checkpoint`. About 20 checkpoints followed.
- **Cause.** A checkpoint was due whenever the newest one preceded the request's step.
- **Fix.** It is due only once the ranks have reached that step again.
- **Test.** `test_request_that_a_rollback_has_overtaken_causes_one_checkpoint`: 1 checkpoint instead of 14.
- **Cost.** The repeated steps are not saved before the request's.
