# Acceptance tests assumed orders that nothing guarantees

**Found by** a fixer, a model, by reading, and with random pauses of the tests' processes and a slow `fsync`.
Only the first row's failure was reproduced.

| Test | Assumption | Fix |
|---|---|---|
| The stops in `test_operations`, `test_machines` and `test_verification` | Once a rank has run a step, a stop takes a checkpoint | Wait for `running` |
| `test_job_identity`, `test_machines` | All machines start before a quorum has finished or served the job | Wait for their storage nodes |
| `test_launches`, `test_whole_termination` | A stop or drain arrives before the gate opens | Wait for it in the workers |
| `test_lost_leader` | The lost time in a status is committed | Wait for the record |
| `test_stale_standby` | Step 2 precedes the standby's import | Edit before the loop |
| `test_command_exit_codes` | The spare has registered | Wait for it |
| The trial restore in `test_verification` | The flag precedes the repeated step | Hold generation 2 |
| The audit's `retract_commit` and `retract_generation` | A background poll saw the final values | Append a status |

**Cost.** None. No assertion changed.

`test_lost_leader` also failed in 3 of 26 runs with pauses on overloaded cores: the new leader counted the killed machine a
second time, as a lost agent. The test now ends that agent first. The double count has since been [fixed](lost_leader_counts_twice.md).

`test_machine_that_missed_the_end_...` failed in 1 of 20 such runs: the paused machine's worker, which had imported the old
number of epochs, got the rank. The test now kills that worker before its machine resumes.
