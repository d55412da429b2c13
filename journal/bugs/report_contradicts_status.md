# The report's outcome contradicted the status after a refusal or a rollback

**Found by** the tester of the operator's tools, a model. It said `failed` for a finished job, and `finished` with a deleted step after a rollback.

**Cause.** The report took the outcome and the last commit from the events of launches that had run.

**Fix.** It takes both from the record, as `status` does. For `--events` alone, the `outcome` event has the job's state and committed step.

**Test.** `tests/cluster/tools/test_refusals.py`: the report after each refusal by the nodes, and `test_report_shows_a_rollback`.

**Cost.** None.
