# A restart of a serving leader left a finished job waiting for an archive copy

**Found by** the tester of the operator's tools, a model, in the fix of [restarted_leader_reopens_served_job.md](restarted_leader_reopens_served_job.md).
The job stayed `running` until `--archive-timeout`, although its archive was complete.

**Cause.** The write that cleared the outcome also reset `archive.is_final`. Only the outcome was restored, and serving machines have no agent for a copy.

**Fix.** `is_final` stays while `cleared_outcome` does. It is reset when the ranks are assigned, or when the launch gets an outcome of its own.

**Tests.** `test_restored_outcome_of_a_served_job_needs_no_archive_copy`, and `test_launch_that_stops_before_its_ranks_are_assigned_archives_its_outcome`
as a guard. The script holds with `--one` and `--one --repair`.

**Cost.** A resume that still waits for agents starts no copy, [unless the last one failed](waiting_launch_makes_no_archive_copy.md).
