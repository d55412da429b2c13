# The known wrong results of 0.2.0, and their tests

A reader who wrote none of the fixes checked that each input has a test at the size at which it failed.
Names omit `test_`. A star marks a test that this reading added.

## Variables

| Input | Test |
|---|---|
| A reader that opens a shard when its index changes | `reader_opens_its_shard_again` |
| A progress task for each epoch | `progress_task_is_added_again` |
| A token in `headers`, or one that the loop refreshes | `snapshot_holds_no_secret`, `secret_is_in_no_archive_and_no_file_of_the_run`* |
| `has_header`; `is_initialized` | `header_is_written_again`, `session_is_initialized_again` |
| An SQLite cursor, which must be declared; a `codecs.open` log | `unchanged_database_cursor_resumes_once_declared`, `usual_logging_needs_no_declaration` |
| A 100 x 100 mesh, with and without the check | `constant_mesh_takes_little_memory` |
| 5 million rows; a trie of 50,000 words. The pause remains until they are declared. | `expensive_constant_is_reported_once_until_declared` |
| `enumerate`, on Python 3.15 through `scripts/test-platforms` | `wrappers_are_named_by_type` |
| 257 generators | `last_of_257_generators_is_named` |
| A cell after row 256; a flag for a decay and a log | `string_cell_after_row_256_is_named`, `flag_that_guards_a_decay_and_a_log_is_named` |
| tqdm, `time.time()` and TensorBoard | `script_with_tqdm_clocks_and_tensorboard_needs_no_declaration`* |
| A module that the loop first imports | `global_of_a_module_that_the_loop_first_imports_is_named`* |
| A variable that only an earlier step binds | `name_error_after_a_resume_is_explained`* |
| An invalid `process_local` | `process_local_must_be_a_collection_of_names`* |

## Checks that passed when they could not tell

| Input | Test |
|---|---|
| A `UserDict` of 6,000 objects, in a module and in `state`, also when it grows | `user_dict_of_over_5000_objects_is_saved` |
| A row or an item that the loop adds to `state` | `item_that_the_loop_adds_to_the_state_names_its_container` |
| `self.directory = mkdtemp()` | `unchanged_attribute_keeps_the_value_of_each_new_process` |
| A new `lr` among 2,000 items, or 70,000 scalars | `new_rate_in_a_large_dict_is_applied`, `new_rate_beside_65536_other_scalars_is_applied` |
| A new `lr` under a scheduler | `new_rate_under_a_lambda_schedule_applies_at_once`, `new_rate_under_another_schedule_is_refused_and_the_advice_works` |
| 17 generators; `offsets[99]`; 1,200 attributes | `variable_is_reproduced_at_any_size` |
| A shuffle buffer of a stream of 400 records, with no reference batch | `stream_that_reads_the_state_loses_no_record_without_reference_batches` |
| 2,000 records at 5 ms each | `long_finite_stream_is_not_cut_at_max_batches` |
| A cursor of 0.1.0 over 96 records | `stored_cursor_and_its_successor_resume_exactly`, `stored_cursor_that_cannot_be_verified_is_refused_by_name` |
| A batch of an unknown type; an index or an extra attribute* | `digest_depends_on_the_contents`, `value_that_exposes_no_contents_is_named_once` |
| `--allow-change dataset`, then a restarted agent or rewritten input | `restarted_machine_skips_no_record_of_a_shuffle_buffer`, `rewritten_input_is_refused_after_all_agents_were_killed` |
| A deleted shard of 400,000 records; other weights for 8,000 | `deleted_shard_is_refused_until_the_epoch_is_restarted`, `other_weights_are_refused_until_the_epoch_is_restarted` |
| A rollback to an unverified checkpoint, or its archive, after a change of the input | `return_to_a_final_checkpoint_after_a_change_of_the_batch_size`* |
| An untested or free-threaded interpreter, simulated through `sys` | `other_interpreter_is_unverified`, `set_is_refused_by_name` |

## Commits, commands, input and export

| Input | Test |
|---|---|
| Fragments deleted after their read-back | `fragments_deleted_after_the_read_back_of_a_held_snapshot_are_not_committed` |
| A byte changes during an upload | `byte_that_changes_during_the_upload_aborts_the_attempt` |
| The job fails or is killed during `stop` or `drain` | `command_exits_1_if_the_job_ends_while_it_waits` |
| `verify --join` with unreachable nodes | `verify_exits_75_if_the_holders_are_unreachable` |
| `Accelerator(cpu=True)` on 2 ranks | `ranks_train_one_model_on_disjoint_records` |
| `save_to_disk` twice; a deleted shard | `shards_of_an_earlier_save_are_not_read`, `incomplete_directory_is_refused` |
| Two datasets of 1,000 records | `datasets_of_equal_size_have_independent_orders` |
| Weights of 300,007, 7 and 100,003 | `epoch_of_a_mix_weighted_by_size_has_the_sum_of_the_sizes` |
| A PEFT model | `adapters_equal_those_of_save_pretrained` |
| End tokens `[2, 36]`; bfloat16 after `.float()` | `model_loads_as_after_save_pretrained` |

The README's job, the tutorial and the examples declare nothing. Their tests resume them, and none of the
40 logs of one run mentioned a variable.

## A trial of the migration

Release 0.2.0 ran each of its 238 programs to a checkpoint, and this version resumed it. A refused program was
then given its correction, or else the declaration from the message, with `--allow-change code`.

| Unchanged program | Count |
|---|---|
| Identical | 103 |
| Refused with the names of its saved variables | 119 |
| Refused by the check of hooks or of `TorchLoader` | 14 |
| Refused by 0.2.0 without a failure | 2 |

Of the 119, 60 were then identical. 41 were named again, mostly because their corrections rename or remove a
variable, and 17 stopped with another error. The counts precede the third and the last two fixes below.

| Fault | Fix |
|---|---|
| A NumPy `Generator` was silently lost, because no change refers to its bit generator | Such nodes count as variables |
| A moved dict whose keys are no identifiers silently lost its items | An item is no binding |
| `state["teacher"] = teacher` silently separated if the old loop had rebound `teacher` | Refused by name |
| A `GradScaler`'s factory, or a shared empty tuple, became a placeholder | Constants are found through any variable |
| A moved scalar that no step had changed was removed from `state` | It keeps its value |
| Views of the state, a parameter group, a clock and tqdm were named | They are not |
| A Hugging Face stream of files was refused for `last_item` | That attribute is not compared |
| A hook of a declared variable was refused | The declaration covers it |

[A second trial](upgraded-programs.md) fixed further causes, and lists what remains.
