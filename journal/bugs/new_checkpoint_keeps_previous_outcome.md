# A new checkpoint kept the previous launch's outcome

- **Found by** a simulator seed, before any release had the bug.
- **Symptom.** A resumed job committed step 7, while its archive still counted as final at step 6.
- **Cause.** [The fix for refused launches](refused_launch_fails_finished_job.md) keeps the previous outcome until the ranks run.
  If the leader failed before that write, the next generation committed their local snapshots without any running rank.
- **Fix.** The write that adds a checkpoint also drops that outcome and reopens the archive.
- **Test.** `test_commit_of_local_snapshots_drops_the_previous_outcome_and_reopens_the_archive`.
