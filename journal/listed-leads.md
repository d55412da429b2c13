# The testers' leads against 0.3.0

A model went through the leads that could lose data, leak a secret, answer wrongly or hang, and through the untried ones of
[bugs/leads.md](bugs/leads.md). Related leads share a row. Concurrent drains, stale archive errors and the retransmission of
records are left to their own files in [bugs/](bugs/).

- **Run** means real processes of commit b26f516, or of cea6437 for the last runs. Each reproduced lead repeated, and did not show
  without its trigger. None lost committed data. The other rows had one run each, which does not exclude a race.
- **Read** means that the lead was matched to a journal entry, the manual or the source. Nothing was run for it.

| Lead | Verdict | Evidence |
|---|---|---|
| An environment variable is read only through `setdefault`. | Run: reproduced | A recovery loses its change, with exit code 0. Fixed: [environment_read_through_setdefault_lost](bugs/environment_read_through_setdefault_lost.md) |
| A step changes Accelerate's `gradient_accumulation_steps`. | Run: reproduced | The same. With a prepared model and optimizer, the result was exact. Open: [accelerate_accumulation_change_lost](bugs/accelerate_accumulation_change_lost.md) |
| A counter outside `state` starts at `time.time_ns()`. | Run: reproduced | A recovery resets it, with exit code 0. Open: [counter_in_clock_range_lost](bugs/counter_in_clock_range_lost.md) |
| A per-epoch `LambdaLR` that ended at 0 is extended. | Run: reproduced | One epoch trains at rate 0, with exit code 0. Fixed: [extended_schedule_keeps_zero_rate](bugs/extended_schedule_keeps_zero_rate.md) |
| SIGTERM reaches serving commands right after `rollback`. | Run: reproduced | Some print `finished` and exit 0. [serving_node_misses_rollback](bugs/serving_node_misses_rollback.md), fixed |
| Two stores differ only in credentials. | Run: reproduced | With equal sizes and times, `count_steps` is wrong, and the read fails. Open: [stores_with_other_credentials_share_index](bugs/stores_with_other_credentials_share_index.md) |
| `status` while a finished job's nodes exit | Run: reproduced | It says `some data is unreadable`. [exiting_job_reports_unreadable_data](bugs/exiting_job_reports_unreadable_data.md), fixed |
| Two datasets have changed shards. | Run: reproduced | The refusal names the other dataset's shard. Fixed: [refusal_names_other_dataset_shard](bugs/refusal_names_other_dataset_shard.md) |
| A small float8 `broadcast` | Run: reproduced | The job fails. If it catches the error, it keeps restarting. Fixed: [float8_broadcast_raises_on_root](bugs/float8_broadcast_raises_on_root.md) |
| Tuples that hold their predecessor twice | Run: reproduced | 19 levels took 10 s, and 24 did not finish in 45 s. Open: [shared_tuples_expand_exponentially](bugs/shared_tuples_expand_exponentially.md) |
| A rank reaches only the fourth node of a failure domain that it needs. | Run: reproduced | Nothing commits, and `status` names the other nodes. [fourth_node_of_domain_never_offered](bugs/fourth_node_of_domain_never_offered.md), open |
| An agent outlives a failed replay check. | Run: reproduced | [surviving_agent_repeats_replay_failure](bugs/surviving_agent_repeats_replay_failure.md) holds only if the step no longer differs. Otherwise the job fails despite `--allow-change replay`. Fixed: [stale_replay_failure_fails_next_launch](bugs/stale_replay_failure_fails_next_launch.md) |
| `--from-step` selects a milestone before a failed replay check. | Run: reproduced | It needs `--allow-change replay`. [replay_failure_blocks_older_milestone](bugs/replay_failure_blocks_older_milestone.md), fixed |
| A resume right after `stop --join` | Run: reproduced | It exits 2, because the old commands run for 9 s more. [stop_returns_before_nodes_exit](bugs/stop_returns_before_nodes_exit.md), open |
| `output --follow` starts without a quorum. | Run: reproduced | It exits 1 after 10 s. [follow_exits_without_initial_quorum](bugs/follow_exits_without_initial_quorum.md), fixed |
| `--from-archive` between a rollback and the next commit | Run: as documented | It resumes the discarded history. |
| `all_reduce` of an `int` and a `float` | Run: as documented | A `UsageError` names both. |
| `stop` and `drain` trust a coordinator that is cut off. | Run: not reproduced | Both, and `checkpoint`, exited 1 or 2. |
| A storage node is cut off with an old worker. | Run: not reproduced | The output was exact, and `verify` passed. |
| A coordinator that missed the end clears the outcome. | Run: not reproduced | As the next leader, it kept `stopped`. |
| `verify` reports a loss when the leader is deposed. | Run: not reproduced | 46 of 46 passed across four pauses of the leader. |
| Ranks hold after an aborted trial checkpoint. | Run: not reproduced | Steps continued with full disks. No failure domain was absent. |
| `TorchLoader` misses a change of a dict's order. | Run: not reproduced | The resume noticed it, and was exact. |
| A pytree class gets placeholders for a dtype or function. | Run: not reproduced | The resume was exact. |
| 18 storage nodes; `--coordinators 1` | Run: not reproduced | The output was exact after kills that included the coordinator. |
| `--overwrite` leaves files, or is bypassed. | Read: fixed | [overwrite_leaves_older_export](bugs/overwrite_leaves_older_export.md), [missing_parent_bypasses_overwrite](bugs/missing_parent_bypasses_overwrite.md) |
| A refused copy or a second new job fences an archive. | Read: fixed | [refused_writer_fences_archive](bugs/refused_writer_fences_archive.md) |
| `verify` passes without reading, or drops a problem. | Read: fixed | [verify_passes_unread_archive](bugs/verify_passes_unread_archive.md) |
| An archive has unsynced or damaged objects. | Read: fixed | [archive_published_without_directory_sync](bugs/archive_published_without_directory_sync.md), [damaged_archive_object_is_reused](bugs/damaged_archive_object_is_reused.md) |
| No copy after `--accept-lost-output` | Read: fixed | [no_archive_after_lost_output](bugs/no_archive_after_lost_output.md) |
| A record names a file outside its archive. | Read: fixed | [archive_suffix_leaves_archive](bugs/archive_suffix_leaves_archive.md) |
| A replacement machine needs a deleted archive. | Read: fixed | [from_archive_blocks_replacement_machine](bugs/from_archive_blocks_replacement_machine.md) |
| `--follow` misses a rollback, or exits in a partition. | Read: fixed | [follow_misses_rollback](bugs/follow_misses_rollback.md), [follow_exits_in_partition](bugs/follow_exits_in_partition.md) |
| A commit lands on a drained machine. | Read: fixed | [commit_lands_on_drained_machine](bugs/commit_lands_on_drained_machine.md) |
| A brief shortage during a drain stops the job. | Read: fixed | [agent_restart_during_drain_stops_job](bugs/agent_restart_during_drain_stops_job.md) |
| Pins are reordered, or succeed without a quorum. | Read: fixed | [reordered_pin_is_lost](bugs/reordered_pin_is_lost.md), [pin_succeeds_without_quorum](bugs/pin_succeeds_without_quorum.md) |
| Witnesses or commands share a failure domain. | Read: fixed | [witnesses_share_one_rack](bugs/witnesses_share_one_rack.md), [two_commands_on_one_host](bugs/two_commands_on_one_host.md) |
| A repair or a restore has no timeout. | Read: fixed | [repair_waits_for_hung_spare](bugs/repair_waits_for_hung_spare.md), [restore_never_moves_to_spare](bugs/restore_never_moves_to_spare.md) |
| `--create` ignores other machines' markers. | Read: fixed | [create_ignores_created_markers](bugs/create_ignores_created_markers.md) |
| Two live copies of one directory | Read: fixed | [cloned_disk_votes_twice](bugs/cloned_disk_votes_twice.md) |
| Another job's record of equal version is kept. | Read: fixed | Commit 79b8da0 compares `job_id`. |
| Unreadable fragments count as redundancy. | Read: fixed | [unreadable_fragments_count_as_redundancy](bugs/unreadable_fragments_count_as_redundancy.md) |
| A requeue keeps `--accept-bare-majority`. | Read: fixed | The [script](../docs/schedulers.md#slurm) drops it. |
| Serving commands exit 0 long after a rollback. | Read: fixed | [unnamed_input_errors](bugs/unnamed_input_errors.md) |
| The digest log grows without bound. | Read: fixed | [digest_log_grows_without_bound](bugs/digest_log_grows_without_bound.md) |
| An import error or an outage fails a job or evicts a rank. | Read: fixed | [transient_import_error_fails_job](bugs/transient_import_error_fails_job.md), [short_outage_fails_job](bugs/short_outage_fails_job.md), [long_store_outage_evicts_ranks](bugs/long_store_outage_evicts_ranks.md) |
| The target's module and `PYTHONHASHSEED` are not compared. | Read: fixed | [target_module_not_fingerprinted](bugs/target_module_not_fingerprinted.md) |
| Swapped Arrow columns keep the fingerprint. | Read: fixed | [arrow_swapped_columns_accepted](bugs/arrow_swapped_columns_accepted.md) |
| Records are taken for columns, or lose their mask. | Read: fixed | [mix_yields_column_names](bugs/mix_yields_column_names.md), [transform_gets_zipped_columns](bugs/transform_gets_zipped_columns.md) |
| A listing has too many or too few files. | Read: fixed | [parquet_reads_underscore_files](bugs/parquet_reads_underscore_files.md), [s3_keys_dropped_from_listing](bugs/s3_keys_dropped_from_listing.md) |
| An HTTP server ignores `Range`. | Read: fixed | [http_server_ignores_ranges](bugs/http_server_ignores_ranges.md) |
| A token offset cuts the next document. | Read: fixed | [packed_offset_cuts_next_document](bugs/packed_offset_cuts_next_document.md) |
| A gzip file is read as raw records. | Read: fixed | [binary_dataset_reads_gzip_raw](bugs/binary_dataset_reads_gzip_raw.md) |
| Aliased `all_gather` outputs | Read: fixed | [aliased_all_gather_outputs](bugs/aliased_all_gather_outputs.md) |
| A restore overrides a newly frozen layer. | Read: fixed | [changed_requires_grad_ignored](bugs/changed_requires_grad_ignored.md) |
| A file in a global is not flushed. | Read: fixed | [global_file_not_flushed](bugs/global_file_not_flushed.md) |
| A `Categorical`'s alias or a manager's dict is lost. | Read: fixed | [categorical_alias_lost](bugs/categorical_alias_lost.md), [manager_dict_progress_lost](bugs/manager_dict_progress_lost.md) |
| A deleted attribute returns. | Read: fixed | [deleted_attribute_returns](bugs/deleted_attribute_returns.md) |
| NumPy types and flags change. | Read: fixed | [array_metadata_lost](bugs/array_metadata_lost.md), [record_restored_as_void](bugs/record_restored_as_void.md) |
| Loading a snapshot runs code. | Read: known limit | [snapshot_calls_named_code](bugs/snapshot_calls_named_code.md), fixed in part |
| A drawn seed is replaced. | Read: known limit | [allowed_change_replaces_seed](bugs/allowed_change_replaces_seed.md), fixed in part |
| Changed libraries, C objects, files and kernels | Read: known limit | [library_change_not_compared](bugs/library_change_not_compared.md), [torch_loader_accepts_changed_data](bugs/torch_loader_accepts_changed_data.md), [assumptions](../docs/guarantees.md#assumptions) |
| Deep values and long integer keys | Read: known limit | [interpreter_limits_fail_snapshot](bugs/interpreter_limits_fail_snapshot.md) |
| A machine misses the job's end. | Read: known limit | [late_machine_never_exits](bugs/late_machine_never_exits.md) |
| A restart with a bare majority waits. | Read: known limit | [restart_needs_more_disks_than_documented](bugs/restart_needs_more_disks_than_documented.md) |
| Two old disk images, or one with `--accept-bare-majority` | Read: known limit | Outside the [failure model](../docs/guarantees.md#assumptions) |
| Damage after a read-back is committed. | Read: known limit | [commit_after_leader_pauses](bugs/commit_after_leader_pauses.md) shortens the window. |
| Slurm keeps `--accept-lost-output`, and requeues without a limit. | Run: the first is open, the second fixed | [requeue_accepts_second_loss](bugs/requeue_accepts_second_loss.md), [slurm_requeues_without_end](bugs/slurm_requeues_without_end.md) |
| A stop during a long step commits unverified. | Read: known limit | [check.md](../docs/check.md#replay-check) |
| Unreduced FSDP2 gradients; the keys of an `AveragedModel` | Read: known limit | [pytorch.md](../docs/pytorch.md#sharded-training), [export.md](../docs/export.md#trained-weights) |
| A rank whose uploads always fail is not moved. | Read: known limit | The cost in [restore_never_moves_to_spare](bugs/restore_never_moves_to_spare.md) |
| `torch.compile` with variable shapes | Read: known limit | [compiled_kernels_depend_on_earlier_shapes](bugs/compiled_kernels_depend_on_earlier_shapes.md) |
| A cut link that only a `torch.distributed` group uses | Run: reproduced | A livelock despite spares. Fixed: [torch_link_not_avoided](bugs/torch_link_not_avoided.md), [machine_link_tracked_per_agent](bugs/machine_link_tracked_per_agent.md) |
| The wait for readers at a job's end stops at one unanswered poll. | Run: fixed | Reads outlast two killed leaders and a paused one. A paused reader [fails](bugs/paused_reader_loses_nodes.md). |
| A `TorchLoader`'s variable changes and is reset before the snapshot. | Not tried |  |
| Delayed packets | Not tried | The kernel had no netem. |
| Faults of several minutes, and random schedules with clients in a partition | Run: not reproduced | 14 recorded schedules, with 23 faults of 70 to 400 s, broke no promise. |
| Records and payloads near their size limits | Run: reproduced | Records and collectives work. Fixed: [packed_list_over_4_gib_fails_snapshot](bugs/packed_list_over_4_gib_fails_snapshot.md) |
| 512 ranks with large states, sampler version 1 | Not tried |  |
