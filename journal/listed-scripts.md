# The testers' reproduction scripts

The testers, which were models, wrote 207 scripts against 0.3.0. Each has a file of its name in [bugs/](bugs/). A model that wrote
neither the fixes nor their tests checked those that do not hold as written.

| Commit | Hold | Replaced by a test | Behavior withdrawn | Known issue | Not run |
|---|---|---|---|---|---|
| 3663e2e, shortly before 0.4.0 | 189 | 11 | 0 | 6 | 1 |
| 74afbe27, which has format 6 | 185 | 16 | 1 | 5 | 0 |

Each script ran once with its trigger. On 74afbe27 they shared three cores of a host with a load average of about 120 on 32 cores.
Four of the 185 ran outside that batch: `import_hang_never_replaced` takes 7 minutes,
`long_store_outage_evicts_ranks` takes 31 minutes, `record_limit_crashes_leader` had exceeded
the runner's 900 s and was repeated in `/dev/shm`, and `milestone_deadlock_without_reference` needs four cores.
`local_rank_zero_on_one_machine` now holds, because the read is refused. Without their triggers, the scripts last ran on 7e9c810, where
197 hold.

On 3fab7d6e, shortly before 0.5.0, 182 of the 185 ran again: all but the three that take 7 minutes or more. 181 hold, one of them
only when repeated, because its SeaweedFS had not started within 90 s. `changed_failure_domains` was inconclusive, as described below.
The five changed scripts of the next section hold there too.

On f075bf79, with format 8, 206 ran again beside the full CI. 185 hold, one of them only when repeated, because its S3 server had not started.
The other 21 are among those below: 15 are inconclusive, and 6 fail. The 115 scripts against 0.5.0 all hold on 6e70481c.

On 1ebadbab, which has the source of 0.6.0, the 115 all hold. Of the 206, 184 hold, and the same 21 do not. `old_leader_hides_job_from_archive` was inconclusive,
because its killed leader won the election again, and held in three further runs.

## Held on 0.4.0, and no longer as written

Each follows from an intended change. The first five are inconclusive, and hold with the change in the table.
A second model read their tests, and found each as strict. The first has one rank instead of two, and the fourth is simulated.

| Script | Reason | Change to the script | Replacing test |
|---|---|---|---|
| `data/batch_size_change_refused_for_skip_steps` | `skip_steps` needs the earlier worker count, and changed arguments need a version of the `GeneratedDataset`. | Pass `skip_world_size` and `version`. | `test_batch_size_may_grow_beyond_the_skipped_steps_of_a_new_job` |
| `known_client/attribute_token_is_archived` | The job fails at its first checkpoint, and names the attribute. | Accept that, and search the run and an archive for the token. | `test_credential_that_state_dict_omits_is_named_and_not_stored` |
| `known_client/lost_variable_job_keeps_committing` | The job fails at its first checkpoint, before the script's kill. | Expect that failure. | `test_first_checkpoint_and_new_launches_fail_until_the_variables_are_declared`, `test_recovery_after_the_last_checkpoint_is_refused` |
| `ops/failover_drops_job_options` | It waits until one coordinator is left, but a lost one is now replaced. | Wait for the loss of that machine's agent. | `test_new_leader_uses_the_options_of_the_launch` |
| `torch/persistent_validation_loader` | The loader is refused as `validation_loader<processes>`. | List that name. | `test_persistent_processes_are_named_and_others_have_the_plain_draws`, `test_resume_has_the_draws_of_an_uninterrupted_run` |

`torch/learning_rate_change_refused` fails, and has no equal replacement. It expects a restore to recompute the rates after a changed
base rate. That gave wrong rates for other schedules, so the change is now refused, and the job
[assigns the rate in its loop](../docs/changes.md#changing-a-schedule).
`test_new_rate_of_a_wrapped_optimizer_is_refused_and_the_advice_works` checks the refusal, and the exact rates with that remedy.

## Replaced before 0.4.0

When each test was chosen, it failed with its fix disabled in the source.

The first eight scripts accept exit code 1 with the name of the lost variable, but look for 0.3.0's text, `lost the value of`.
With today's, `no checkpoint holds the value of`, they hold on 74afbe27, if the refusal may also come at the first checkpoint.
[The manual](../docs/state.md#variables-outside-the-state) calls for each
refusal. The tests, in `tests/unit/state/`, also check the name. `tests/cluster/acceptance/test_lost_variables.py` covers the refusal
with real processes.

| Script | Verdict | Reason | Replacing test |
|---|---|---|---|
| `known_client/exempt_subclass_progress_lost` | Replaced | Refused for `history` or `self`: a subclass's own attributes | `test_own_attribute_of_an_exempt_subclass_is_named` |
| `known_client/manager_dict_progress_lost` | Replaced | Refused for `counts`: a manager's dict | `test_proxy_of_a_manager_is_named_only_if_its_referent_changes` |
| `known_client/mapped_array_progress_lost` | Replaced | Refused for `counts`: a file mapped with `w+` | `test_mapped_file_that_a_resume_creates_again_is_named_only_if_it_changes` |
| `known_client/opaque_object_progress_lost` | Replaced | Refused for `hasher`, `compressor` or `connection` | `test_hash_object_is_named_only_if_it_changes`, `test_compressor_is_named_only_if_it_changes`, `test_duckdb_table_is_named_if_it_changes_or_has_a_pending_result` |
| `worker/baseline_after_restore` | Replaced | The second recovery is refused for `first_epoch`, which `state` has dropped. | `test_change_before_an_earlier_restore_is_named_once_the_state_drops_it` |
| `worker/installed_loop_unchecked` | Replaced | Refused for `best_loss`: a local of an installed loop | `test_variables_of_an_installed_loop_are_named` |
| `worker/listed_constant_copied` | Replaced | Refused for `cities<identity>`. The open part of that bug is not in the script. | `test_constant_whose_members_are_in_a_collection_of_the_state_is_named` |
| `worker/private_global_unchecked` | Replaced | Refused for `__event_count`: a global of the job's file | `test_names_with_two_leading_underscores_are_named` |

Except for `listed_constant_copied`, their controls lose a plain variable on purpose, and fail on the same text. So does the control of
`known_client/library_global_lost`, which holds with its trigger. All eight controls held on 0.4.0 with its text.

The next three are inconclusive, because their setup no longer completes. The fourth sometimes is, but held in the first table's runs.
With the change in the table, each held on 0.4.0, and still showed its bug on 0.3.0. Their tests are in `tests/simulation/`.

| Script | Verdict | Reason | Replacing test |
|---|---|---|---|
| `known_cluster/voter_change_loses_quorum` | Replaced | It waits for the change of voters that the fix prevents. Change: destroy the machines after at most 30 s. | `test_long_pause_of_other_nodes_does_not_lower_what_the_voters_survive` |
| `ops/serving_node_stops_running_job` | Replaced | It waits for a vote that a new machine without a target does not get. Change: wait for its coordinator. | `test_coordinator_without_a_target_leads_the_running_job_to_its_last_archive_copy` |
| `ops/slurm_requeue_refuses_mixed_processors` | Replaced | Its mock of `scontrol` prints no `JobState`, so the job is not requeued. Change: print `JobState=RUNNING`. | `test_job_on_mixed_processors_resumes_without_the_option` |
| `storage/changed_failure_domains` | Replaced | In 3 of 4 runs, not all replacements without a target joined (see below). Change: give them the target and `--agents 0`. | `test_objects_are_placed_again_when_the_failure_domains_change` |

The last one led to a separate bug, which its test does not cover. On 1e9b3de, a replacement without a target is ignored once its
machine has lost its vote and its fragments, because the record then lacks its name.

## Known issues

Each script fails. The [known issues](../docs/known-issues.md) have its row, and a test is expected to fail.

| Script | Verdict | Reason | Known issue, and its test |
|---|---|---|---|
| `known_client/late_change_fails_first_recovery` | Known issue | All three jobs fail. | "A step binds a local"; `test_local_that_a_later_step_reads_is_kept_or_named` |
| `known_cluster/late_machine_never_exits` | Known issue | The machine waits for a coordinator. | "A machine starts after the others have ended the job"; `tests/known_bugs` |
| `known_cluster/restart_needs_more_disks_than_documented` | Known issue | The restart exits 1, and asks for `--accept-bare-majority`. | "All machines crash, and a voter stays away"; `tests/known_bugs` |
| `ops/sigterm_kills_job_children` | Known issue | SIGTERM at step 34 leaves step 0 committed. | "SIGTERM reaches child processes"; `test_child_of_a_step_survives_sigterm_to_all_processes` |
| `recovery/stop_takes_three_steps` | Known issue | The commit takes 29 s with steps of 10 s. | "A stop comes after the step's last collective"; `test_stop_takes_two_steps_if_the_collective_comes_first` |
