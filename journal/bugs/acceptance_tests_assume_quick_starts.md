# Acceptance tests assumed that machines start quickly

**Found by** the lead's run of the suite on overloaded cores, and by a fixer, a model, who delayed each `node` command of 97 tests by up to 5 s.
In each case the product behaved as the manual says.

| Test | Assumption | Fix |
|---|---|---|
| `test_restarted_machine_compares_the_repeated_step_in_full` | The killed machine returns before an extra agent has failed the job. Otherwise it misses the end, and waits. | `--no-pack-ranks`, so the restarted machine always repeats the step |
| `test_one_rank_is_followed_...[one that pauses]` | The pause comes within 15 s, after which the leader appoints two more coordinators | `--coordinators 1` |
| `test_status_and_output_never_go_backwards` | `run` writes `launch.json` at most 2 s after `status` has looked for it | Wait for the file. `test_command_waits_for_the_files_of_a_launch_that_has_just_started` covers the command's own wait, with a simulated clock. |
| `test_waiting_commands_exit_at_sigterm`, and two cases of `test_extension_runs_once_...` | The leader's machine has a fragment of each object. If machine 1 gets the rank, machines 1 and 2 have both, and exit 75 at SIGTERM. | Only machine 0 has an agent in the first launch |
| `test_rank_moves_when_its_worker_dies_for_the_second_time` | A listed spare has imported the job. Otherwise the rank stays on the quarantined machine. | `add_spares` waits until the spares' processes are idle |

[Steal time](steal_time_reorders_local_ranks.md) also changed which machine got a rank.

**Cost.** None. No assertion or limit changed.
