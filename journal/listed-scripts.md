# The testers' scripts against 0.3.0

The testers wrote 207 reproduction scripts. A model that wrote neither the fixes nor their tests checked those that do not hold as
written: 12 are replaced by a test, and 6 show a known issue. Each has a file of its name in [bugs/](bugs/).

All 207 ran with their triggers on commit 3663e2e: 189 hold, 14 fail and 4 are inconclusive. The tables cover all of those but
`long_store_outage_evicts_ranks`, which needs 31 minutes and exceeds the runner's timeout; [its bug](bugs/long_store_outage_evicts_ranks.md) has a
shorter test. `changed_failure_domains` held in that run. Without their triggers, on 7e9c810, 197 hold, 8 fail and 2 are inconclusive.

## Replaced by a test

Each test passes, and fails when its fix is disabled in the source.

The first eight scripts accept exit code 1 with the name of the lost variable, but look for 0.3.0's text, `lost the value of`.
With today's, `no checkpoint holds the value of`, they hold. [The manual](../docs/state.md#variables-outside-the-state) calls for each
refusal. The tests, in `tests/unit/state/`, also check the name. `tests/cluster/acceptance/test_lost_variables.py` covers the refusal
with real processes.

| Script | Verdict | Reason | Replacing test |
|---|---|---|---|
| `known_client/exempt_subclass_progress_lost` | Replaced | Refused for `history` or `self`: a subclass's own attributes | `test_own_attribute_of_an_exempt_subclass_is_named` |
| `known_client/manager_dict_progress_lost` | Replaced | Refused for `counts`: a manager's dict | `test_proxy_of_a_manager_is_named_only_if_its_referent_changes` |
| `known_client/mapped_array_progress_lost` | Replaced | Refused for `counts`: a file mapped with `w+` | `test_mapped_file_that_a_resume_creates_again_is_named_only_if_it_changes` |
| `known_client/opaque_object_progress_lost` | Replaced | Refused for `hasher`, `compressor` or `connection` | `test_hash_object_is_named_only_if_it_changes`, `test_compressor_is_named_only_if_it_changes`, `test_duckdb_table_is_named_only_if_it_changes` |
| `worker/baseline_after_restore` | Replaced | The second recovery is refused for `first_epoch`, which `state` has dropped. | `test_change_before_an_earlier_restore_is_named_once_the_state_drops_it` |
| `worker/installed_loop_unchecked` | Replaced | Refused for `best_loss`: a local of an installed loop | `test_variables_of_an_installed_loop_are_named` |
| `worker/listed_constant_copied` | Replaced | Refused for `cities<identity>`. The open part of that bug is not in the script. | `test_constant_whose_members_are_in_a_collection_of_the_state_is_named` |
| `worker/private_global_unchecked` | Replaced | Refused for `__event_count`: a global of the job's file | `test_names_with_two_leading_underscores_are_named` |

Except for `listed_constant_copied`, their controls lose a plain variable on purpose, and fail on the same text. So does the control of
`known_client/library_global_lost`, which holds with its trigger. All eight controls hold with today's text.

The next four are inconclusive, because their setup no longer completes. With the change in the table, each holds, and still shows its bug
on 0.3.0. Their tests are in `tests/simulation/`.

| Script | Verdict | Reason | Replacing test |
|---|---|---|---|
| `known_cluster/voter_change_loses_quorum` | Replaced | It waits for the change of voters that the fix prevents. Change: destroy the machines after at most 30 s. | `test_long_pause_of_other_nodes_does_not_lower_what_the_voters_survive` |
| `ops/serving_node_stops_running_job` | Replaced | It waits for a vote that a new machine without a target does not get. Change: wait for its coordinator. | `test_coordinator_without_a_target_leads_the_running_job_to_its_last_archive_copy` |
| `ops/slurm_requeue_refuses_mixed_processors` | Replaced | Its mock of `scontrol` prints no `JobState`, so the job is not requeued. Change: print `JobState=RUNNING`. | `test_job_on_mixed_processors_resumes_without_the_option` |
| `storage/changed_failure_domains` | Replaced | In 3 of 4 runs, not all replacements without a target joined (see below). Change: give them the target and `--agents 0`. | `test_objects_are_placed_again_when_the_failure_domains_change` |

The last one led to a separate bug, which its test does not cover. On 1e9b3de, a replacement without a target is ignored once its
machine has lost its vote and its fragments, because the record then lacks its name.

## Known issues

Each script fails. The [README](../README.md#known-issues) has its row, and a test is expected to fail.

| Script | Verdict | Reason | Known issue, and its test |
|---|---|---|---|
| `known_client/late_change_fails_first_recovery` | Known issue | All three jobs fail. | "A phase after the trial restore first binds a local"; `tests/known_bugs` |
| `known_client/local_rank_zero_on_one_machine` | Known issue | The total is 12 instead of 30, with exit code 0. | "Work for each machine is guarded by `LOCAL_RANK == 0`"; `tests/known_bugs` |
| `known_cluster/late_machine_never_exits` | Known issue | The machine waits for a coordinator. | "A machine restarts after the others have ended the job"; `tests/known_bugs` |
| `known_cluster/restart_needs_more_disks_than_documented` | Known issue | The restart exits 1, and asks for `--accept-bare-majority`. | "All machines crash, and a voter stays away"; `tests/known_bugs` |
| `ops/sigterm_kills_job_children` | Known issue | SIGTERM at step 34 leaves step 0 committed. | "SIGTERM reaches child processes"; `test_child_of_a_step_survives_sigterm_to_all_processes` |
| `recovery/stop_takes_three_steps` | Known issue | The commit takes 29 s with steps of 10 s. | "A stop comes after the step's last collective"; `test_stop_takes_two_steps_if_the_collective_comes_first` |
