# `node` without a target stopped a running job at the next failover

**Found by** the operations tester, a model. The job ended as `stopped`, without a request or a message.

**Cause.** A leader without a target always ended the job.

**Fix.** The record now has the launch's options, and only workers load the target. So a coordinator without one leads a launch whose
launchers it has heard, with those options, up to the last archive copy. It reports `stopped` only if it has heard none.

A resume beside machines that still serve a stopped job exits 75 as before, but now says which commands to end.

**Test.** `test_coordinator_without_a_target_leads_the_running_job_to_its_last_archive_copy` in the simulator. The script is now
inconclusive: it waits for the new machine's vote, which [serving_adds_voters.md](serving_adds_voters.md) withholds. With a sleep
instead of that wait, it holds.

**Cost.** Such a leader has the defaults for the options that the record lacks, such as `--checkpoint-seconds`.
