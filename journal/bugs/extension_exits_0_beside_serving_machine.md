# One forgotten serving command made an extension exit 0 without a step

**Found by** the tester of the operator's tools, a model. Five machines served a finished job. Four were started again with a target and more steps,
while the leader's kept serving. They printed `finished` with the old step, and exited 0.

**Cause.** A leader without a target applies any outcome, and a launcher takes `finished` for its own unless `superseded_launch_ids` says otherwise.

**Fix.** A serving leader sets that field whenever the serving machines and those of the ended launch are no majority of the voters. It does not
count the new commands, because the first would exit before the second has started. They wait with a message, and elect a leader once the serving
command has ended. SIGTERM ends the wait at once, with exit code 75. A coordinator's machine with `--no-storage --keep-serving` now runs a repair
agent too, which is how its leader knows that it serves.

**Left.** [A serving majority](extension_exits_0_beside_serving_majority.md).

**Tests.** `tests/cluster/acceptance/test_serving_leader.py`, and `test_serving_leader_does_not_report_its_outcome_to_a_majority_with_a_target`
in the simulator.

**Cost.** Beside a serving minority, a late machine of the finished launch waits too, as does a serving machine that restarts with its target.
Their storage nodes serve readers meanwhile, and only the minority's agents repair.
