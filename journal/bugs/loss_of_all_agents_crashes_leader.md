# The loss of every agent during a recovery's commit crashed the leader

- **Found by** a developer, a model, in a sweep of the simulator, with seed 5,000,091. No release had it.
- **Symptom.** The leader raised `ValueError` in `ProvisionalGroup._are_workers_ready`.
- **Cause.** That method in `coordinator/scheduling/provisional.py` took the longest set-up as the maximum over the registered agents, and none was left.
  The check before it passes if the commit lists no agent's snapshot.
- **Fix.** The maximum has a default of 0.
- **Test.** `test_leader_outlasts_the_loss_of_every_agent_during_a_recovery_commit` in `tests/simulation/test_random_faults.py`.
- **Cost.** None.
