# A rolling restart of serving machines resumed a stopped job

**Found by** the tester of the serving fixes, a model. Three of four machines served a stopped job, and were restarted one at a time with their
target and `--keep-serving`, the leader last. The job ran and committed.

**Cause.** A regression of the fix for [a serving minority](extension_exits_0_beside_serving_machine.md). During each restart, only a minority
served, so the new command waited as part of a new launch.

**Fix.** Only `finished` causes that wait. The other outcomes never gave exit code 0.

**Left.** [A finished job is reopened](rolling_restart_reopens_finished_job.md).

**Test.** `test_serving_minority_reports_its_outcome_to_restarted_machines`. The tester's script passes.

**Cost.** A resume beside a serving leader exits 75 with advice, instead of waiting.
