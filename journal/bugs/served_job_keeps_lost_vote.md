Status: fixed for a machine that falls silent. A limit if its connections close.

# A served job keeps the vote of a lost machine

- **Found by** the coordinator's tester, a model, on real processes.
- **Symptom.** One of six serving machines was destroyed. Its fragments were rebuilt, but `redundancy` stayed 1. It was 2 again once an empty machine had its name.
- **Cause.** After the outcome, every absent voter counts as one whose command has exited and whose disk stays.
- **Failed attempt.** A voter that had been absent for three failure timeouts lost its vote if five remained. `redundancy` then returned to 2 on real processes.
  But seven machines that exit one by one kept only five votes, which fails `test_voters_keep_their_votes_when_serving_machines_exit_one_by_one`. The leader sees the same events in both cases.
- **Rejected.** To drop one of an even number of voters: six that exit one by one would keep five votes, and a restart without two disks would then need `--accept-bare-majority`.
  A farewell message at an orderly exit: each lost message would cost a vote, so its errors are on the unsafe side.
- **Fix.** The events do differ. When a command exits, its kernel closes the connections, and a lost machine times out. A coordinator remembers the machines whose storage node or coordinator
  has timed out, until a process of theirs reports again. In a served job, their voters count as in a running job. On real processes, `redundancy` was 2 again after the leader's or another of six machines
  had been stopped with SIGSTOP, and the vote returned with the machine. Seven machines kept seven votes when three got SIGINT 17 s apart.
- **Cost.** Serving machines that are switched off without a signal, over 15 s apart, lose their votes, down to three.
- **Left.** A command that exits or is killed before its disk is deleted sends the same packets as one whose disk stays, so no rule serves both. The tester's script did that.
  A machine that no current leader has seen time out keeps its vote too, because an operator may serve a job on only some machines. So does a live node whose disk has failed.
- **Tests.** `test_lost_machines_of_a_served_job_lose_their_votes_while_five_voters_remain` and the two after it. `test_serving_machine_whose_disk_is_deleted_after_its_exit_loses_its_vote` is expected to fail.
