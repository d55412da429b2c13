Status: limit

# A served job keeps the vote of a lost machine

- **Found by** the coordinator's tester, a model, on real processes.
- **Symptom.** One of six serving machines was destroyed. Its fragments were rebuilt, but `redundancy` stayed 1. It was 2 again once an empty machine had its name.
- **Cause.** After the outcome, every absent voter counts as one whose command has exited and whose disk stays.
- **Failed attempt.** A voter that had been absent for three failure timeouts lost its vote if five remained. `redundancy` then returned to 2 on real processes.
  But seven machines that exit one by one kept only five votes, which fails `test_voters_keep_their_votes_when_serving_machines_exit_one_by_one`. The leader sees the same events in both cases.
- **Rejected.** To drop one of an even number of voters: six that exit one by one would keep five votes, and a restart without two disks would then need `--accept-bare-majority`.
  A farewell message at an orderly exit: each lost message would cost a vote, so its errors are on the unsafe side.
- **A fix that was undone.** When a command exits, its kernel closes the connections, and a lost machine times out. So only a voter whose machine had timed out lost its vote,
  and `redundancy` returned to 2 on real processes. But a machine that is powered off with an intact disk times out too, and [that destroyed jobs](served_power_off_loses_quorum.md).
  The patch is `journal/experiments/silent_serving_voters.patch`.
- **Test.** `test_lost_machines_of_a_served_job_lose_their_votes_while_five_voters_remain` is expected to fail.
