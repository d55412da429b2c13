# Why each known wrong result stays open

One row for each of the second table of [known-issues.md](../docs/known-issues.md). *Tried* names the file with the attempt and its code or
commit. The other reasons are arguments, by a model. Most show two jobs that Stepmark cannot tell apart, of which one is correct.
Names omit `test_`.

| Issue | Attempt or reason | Expected failure |
|---|---|---|
| Progress in a library's global, in C, in an `mmap` or in a progress bar | [Tried](bugs/library_global_lost.md) for Python's globals, the position and the bar, and [for an object's C part](bugs/opaque_object_progress_lost.md). No object shows the globals of C. | `global_of_a_library_is_not_lost`, `state_in_a_c_library_is_not_lost`, `c_part_of_an_object_with_python_fields_is_not_lost`, `position_of_an_mmap_is_not_lost`, `count_of_a_progress_bar_is_not_lost` |
| The last checkpoint has no replay check | No step has followed it, so there is nothing to compare. A trial restore of earlier steps passes for a global that only an extension reads. An extra step would need a batch that does not exist, and would repeat the job's effects. | `extension_verifies_the_final_checkpoint` |
| A step appends to a file | A log does the same, and is correct. Truncating the file would delete what others have appended. | `repeated_step_appends_once_to_a_file` |
| A set of objects that hash by identity | Its order differs between two runs without a failure too. | `set_of_objects_that_hash_by_identity_keeps_its_order` |
| A stored job lacks the newer checks of variables | Those checks also name correct jobs, such as one that assigns to a mapped file, and a stored job has no declaration that tells them apart. Applying them would end jobs that follow their release's manual. | `stored_job_keeps_or_names_an_environment_variable_with_a_computed_name` |
| A shared submodule in a checkpoint of 0.5.0 | The layout [was never stored](bugs/switched_submodule_overwrites_shared_one.md). | `switched_submodule_is_restored_from_a_snapshot_without_its_layout` |
| A changed archive | A writer can pass every check that a resume makes [without a key](archive-trust.md#limit). | `archive_that_was_changed_with_valid_checksums_is_refused` |
| Adding to a listed mapped file | [Tried](bugs/mapped_array_progress_lost.md). `+= 1` and `= 1` leave the same bytes. | `repeated_step_adds_once_to_a_mapped_file_whose_writes_are_listed`, `write_to_a_large_mapped_file_that_keeps_its_time_is_named` |
| A write to a listed constant's object | [Tried](bugs/listed_constant_copied.md): restoring into the constant broke four kinds of job. | `list_of_a_listed_constant_keeps_its_identity_after_a_write`, `late_item_of_a_large_listed_constant_keeps_its_identity` |
| A float that looks like a clock reading | [Tried](bugs/value_in_monotonic_range_lost.md). A reading is an ordinary float. | `value_with_the_form_of_a_monotonic_reading_is_named` |
| Steps that a `for` statement reads ahead | [Tried](bugs/collected_range.md). Collecting steps and collecting their results look the same. | `for_statement_that_collects_the_steps_is_refused` |
| A program that is edited before its first run | An editor [looks like a child that generates it](bugs/generated_program_fails_recovery.md). | `program_that_is_edited_before_its_first_run_is_compared` |
| A library that only another program imports | [Tried](bugs/library_change_not_compared.md), which refused an unchanged job. For another environment, a resume would have to run an interpreter that the checkpoint names. | `library_that_only_another_program_imports_is_compared` |
| A hook that an extension adds a second time | Without a reference step, it [looks like a hook that each process adds once](bugs/second_equal_hook_replaces_restored.md). | `first_step_may_add_a_hook_for_the_second_time` |
| An extension, a file that is only read, or a late import's kernels | [Tried](bugs/uncompared_inputs.md): builds differ in their bytes, saved digests of datasets refused a correct job, and a late digest hangs forked children. | `changed_extension_of_the_job_is_compared`, `kernels_of_a_late_import_of_torch_are_compared`, `changed_validation_dataset_is_refused_by_the_next_launch` |
| Accelerate's end of an epoch | Fixed for a Trainer. [Tried](bugs/accelerate_misses_epoch_end.md) for a loop: the manual's recipe then updates at wrong batches. | `accumulation_ends_with_the_epoch` |
| Files behind a `TorchLoader` | [Tried](bugs/torch_loader_accepts_changed_data.md): named directories, short arrays and a set-up's files each refused a correct job. Reading beyond the budget delays each launch by minutes. | `change_of_a_file_that_no_variable_names_is_refused`, `change_that_a_launch_does_not_compare_is_refused` |
| Progress of a `TorchLoader`'s dataset in C or in an `mmap` | [Tried](bugs/dataset_progress_in_c_object.md): recoveries read the whole job again. | `resume_keeps_progress_that_a_dataset_has_in_a_c_library`, `resume_keeps_the_position_of_a_mapping_of_the_dataset` |
| Another parameter in a module's attribute | [Fixed for numbers, tensors, lengths and optimizers](bugs/reshard_resets_inner_optimizer.md). An outline does not say which parameter a list had, so the change looks like a new partition. | `other_parameter_in_a_list_of_the_same_length_is_named` |
| A read-only view of a file that steps write | [Not tried](bugs/restore_detaches_read_only_view.md). It was found when a related fix was undone, too late to test another change of every restore. | `read_only_view_of_a_mapped_file_has_later_writes` |
| Reordered layers | [Tried](bugs/reordered_list_exchanges_values.md). Both orders have the same initial state. | `layers_that_a_changed_index_selects_keep_their_values` |
| A shard that a child adds, or one at a URL | [Tried](bugs/rewritten_dataset_omits_new_shards.md) for every writer, which ended a healthy job. | `shard_that_a_child_process_of_a_step_adds_is_read_or_refused`, `shard_that_a_step_adds_at_a_url_is_read_or_refused` |
| A shard that only a spare has | A late machine [may start after the job's end](bugs/spares_files_not_compared.md), and a spare lacks the job's credentials. No bounded probe compares any number of names. | `file_that_only_the_store_of_a_spare_has_is_reported`, `spare_with_fewer_files_is_reported_beyond_the_limit_of_names` |
| A write to a dataset's object | [Tried](bugs/transform_mutates_dataset_rows.md): copies changed identities, and digests refused a cached property and an intermediate result. | `step_gets_the_original_object_of_another_class_in_each_epoch` |
| Threads that share a file | [Tried](bugs/loaders_race_on_file_offset.md) with locks. The job races without a failure too. | `two_datasets_may_share_a_file` |
| Slices before 0.4.0 | The alignment [was never stored](bugs/released_views_lack_alignment.md). | `version_3_view_keeps_its_alignment_in_new_memory` |
| A `TorchLoader` of an earlier release | The digests were never stored. Adding them at a resume would compare caches, because a cursor omits a cache and an unknown variable alike. | `change_of_a_named_file_is_refused_after_a_cursor_without_its_digest` |
| Compiled shapes of 0.4.0 | The order of the compilations was never stored, and [three settings](bugs/compiled_kernels_depend_on_earlier_shapes.md) failed. | `resume_of_a_stored_job_runs_the_same_kernel_for_a_shape` |
| `LOCAL_RANK` in a shell | [No value is right](bugs/local_rank_zero_on_one_machine.md), and a comparison of text cannot fail. | `shell_guard_runs_on_the_only_rank_of_a_machine_or_fails` |
| A paused export | A store [cannot fence a request in flight](destination-claims.md#limit). | `request_in_flight_cannot_replace_a_file_of_its_successor` |
| An import from a running job's archive | A silent job [looks like a lost one](archive-heartbeat.md). | `job_without_a_heartbeat_keeps_its_archive` |
| A rollback without the store | The import reads only the store, which is unchanged. Refusing the rollback would stop a job's recovery for the store's outage. | `archive_that_was_unreachable_at_a_rollback_shows_it` |
| A secret in the state | The same text is [a secret in one job and a position in another](bugs/attribute_token_is_archived.md). | `secret_that_state_dict_returns_is_not_stored`, `secret_in_the_attribute_of_a_module_is_not_stored` |
| A short secret as an argument | A resume is [itself a test of a guess](bugs/archive_reveals_short_arguments.md). | `fingerprint_does_not_confirm_a_guessed_argument` |
| A secret in an exception | [Tried](bugs/exception_text_holds_secret.md) with an audit hook. | `exception_text_hides_a_credential_from_a_file` |

## Refusals that 0.5.0 did not have

| Refusal | Outcome |
|---|---|
| A changed program with a `LambdaLR` | [Only if the rate differs](bugs/chained_schedule_keeps_saved_rate.md) |
| Long text that a `state_dict` omits | Kept. Storing it would leak a token, and refusing only its use [gave wrong results](bugs/caught_use_of_omitted_text.md). |
| A rewritten script that runs again | [Accepted if the worker wrote it](bugs/generated_program_fails_recovery.md) |
| A wait of 60 s for a shared dataset | [Only if the reader is blocked on a lock](bugs/loaders_race_on_file_offset.md) |
| A prestarted set-up that reads from a server | Kept. The job still runs, with a slower recovery, and would otherwise go on with a stale reply. |
