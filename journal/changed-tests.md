# A second reading of the changed tests

Every test of `c78ec48` that was changed or deleted up to `1468024` was read by a model that
did not write the change. Each change below follows from an intended change of behaviour. *Strict* means that the new
test is at least as strict as the old one, *tightened* that it was weaker and no longer is, and *obsolete* that the
behaviour is gone. Files that only gained tests or follow a renamed interface are not listed.

## Cluster tests

| Test | Cause | Verdict |
|---|---|---|
| `test_commands_on_one_host_share_a_domain`: the expected failure became three tests | Two host names on one machine are refused | Strict: it used two loopback addresses one after the other. The new tests run both commands at once, and containers keep an expected failure. |
| `pass_gate`, `early_write_job`: no wait for a permit in a reference step | The commit waits for that step | Strict: the tests still assert the exact committed steps |
| `test_prefetched_batches_are_not_skipped`: the gate is one step later | The same | Strict: 8 batches are still prefetched at the snapshot |
| `omit_state`, `checked_jobs`: the defect is in `os.environ` | Loop variables are saved | Strict: the rank and the step are still named |
| `test_deltas_and_large_output_survive_a_restore`: no check that old state is freed | Fresh processes | Obsolete |
| `test_kills_before_the_first_commit_...`: every process id differs | Fresh processes | Strict |
| `test_paused_worker_is_rejected_everywhere`: no `Rollback` from later calls | A fenced worker is killed | Strict: both ranks must now show every rejection, and exit |
| `test_reused_process`, now `test_fresh_process` | Fresh processes | Strict: one failure is allowed, not two |
| `test_pytorch_examples`: 4 processes for each rank | Fresh processes | Strict |
| `test_operations`, `test_machines`: a stop or a drain repeats one step | The reference step | Strict: the count is exact, and that step's output must be absent |
| `test_errors`: new messages; a `Loader` is iterable | No argument values in errors; evaluation | Strict; obsolete |
| `test_invalid_frames`: handshake version 3 | Encryption | Strict: it also names the cause of the refusal |
| `test_two_of_five_disks_and_the_witness_lost_...` | Witnesses | Strict: `test_whole_restart` has the case with a witness |
| `test_stream_without_draws_resumes_from_its_state_dict` | Verified seeks | Strict: now `test_complete_state_dict_is_used_for_a_seek` |
| `test_shard_changed_during_the_run_stops_the_job`: no kill | Fresh processes | Tightened: it runs with and without a recovery |
| Tests that kill an agent to force a download | Buffers outlive an agent | Strict: they fix the interval, so the new agent gets no buffer index |
| `test_stored_runs`: more machine settings may differ | PyTorch fixtures | Strict: the digests of the output are fixed |
| `conftest.py`: the test process forks | Python 3.14 | Strict: workers keep the platform's default |

## The simulator

| Test | Cause | Verdict |
|---|---|---|
| `observe_start`: a generation starts at its last commit, not its first | Commits of local snapshots | Strict: both must be at least every earlier commit |
| `observe_intact`: a rewrite or an older image cancels a loss | Reused bases are checked too | Strict |
| `worker_model`: the real `WorkerMachine` | One state machine | Strict: every call of the checker remains |
| `transfer_model`, `storage_node`, `job`: seals, corruption, shares, longer-lived bases | New protocol | Strict |
| `tolerance`: an old image is allowed with all witnesses | Witnesses | Strict: more faults are injected |
| `random_faults`: new faults; the operator waits, and shuts down in order | Witnesses, verified commits | Strict, except that the operator may act when a running bare majority loses every witness ([why](whole-restart.md#witnesses)) |
| `plant_no_holder_confirmation` also skips the output check | Verified commits | Strict: the planted bug is the same |
| Election scenarios: `has_witnesses=False` | Witnesses | Strict: these are the old clusters |
| `test_holder_that_fails_...[restart]`: it commits | Holders read their fragments back | Strict: a restart with corrupt fragments must abort |
| `test_hung_worker_is_killed_when_its_generation_ends` | Renamed | Strict |
| `test_manifest_carries_the_digests_of_steps_that_ran_during_the_upload` | Every manifest has one reference step | Tightened: it could not fail, and now requires a second step |

## Unit tests

| Test | Cause | Verdict |
|---|---|---|
| `test_interrupter`; `test_attribute_of_a_reused_model_...` | Fresh processes | Obsolete; the rule for the job's modules is in `test_program` |
| `test_boundary`, `test_target_signature` | Moved | Strict: in `test_worker_machine` and `test_program` |
| `test_replay_log` | The agent keeps the digests | Strict: in `test_digest_log`, `test_verification` and `test_errors` |
| `test_rebound_constants`; the sliced tensor; the weak reference in `test_arrays` | No reference counts | Strict: in `test_rebinding`, where refused loops must now be exact |
| `check_resume`: no restore into a state that is ahead | Fresh processes | Strict: it resumes twice instead |
| `test_only_a_changed_program_keeps_its_new_settings` | A conflicting initial value is refused | Strict: the refusal has its own test |
| `test_module_attributes`: other unsupported types; the hook's message | Plain instances are saved | Tightened: the library's instance that it dropped must now be restored |
| `test_unsupported_value_...`: no `dict` subclass or `IntEnum` | Both are saved | Tightened: a test now resumes both |
| `test_device_mapping_...` | Pins are checked at the pause | Strict: it uses real pins in place of a mock |
| `test_shard_that_changes_mid_run_...`: the four earlier formats | New formats | Strict: `test_no_edit_mid_run_changes_a_record` covers all |
| `test_parquet_schema_...`: the message | The column is named | Strict |
| `test_indexing`: no path twice; the file list in a new process | Duplicates are refused; fresh processes | Strict: `test_paths` has the refusal |
| `test_loader`: iteration is no error | Evaluation | Obsolete |
| `test_public_address_without_tls_is_refused`; `allows_forwarding` | Encryption by default | Obsolete; a forwarded plain connection is still refused |
| `test_file_of_a_newer_release_...`: version 3 | Envelope version 2 | Strict |

## After `d963020`

| Test | Cause | Verdict |
|---|---|---|
| `comparison.iterate_leaves`: pandas values as CSV, not as a pickle | The pickle holds cached properties | Tightened: the cells' types, categories and `attrs` count again |
| `test_endless_stream_runs_for_max_batches`: a search of 0.2 s | The loader searches for the end | Strict: a long finite stream has its own test |
| The link checks of `test_packaging` | Moved | Strict: in `test_docs` |
| `test_no_preload_spares_...`; `random_faults` draws no `preload_spares` or `relay_record` | The options are gone | Obsolete; the other draws are unchanged |
| Simulator scenarios: `has_deltas=False` | `delta_uploads` is gone | Strict: the model takes the same path |
| Exchange tests: a listener is closed or replaced, not fenced | A listener has one generation | Strict: old and skipped generations are still refused |
| `test_loader`, `test_formats`, `test_compositions`, `test_parquet`: a new `Loader` for each resume | Fresh processes | Strict |
| `test_cycle_...` in `test_values` and `test_packing` | Cycles are restored | Strict: identity is asserted, and a cycle to a tuple is refused |
| `restore_copy` uses `LoopState` | That is the worker's path | Strict: the buffer is still filled before and overwritten after |
| `async_io.Ring`: a sparse file, not `/dev/zero` | Short reads under load | Strict |
| `test_agent_memory`: no `background_niceness=0` | The option is gone | Strict, but later tests inherited a nice value of 10; fixed |

## The audit

| Test | Cause | Verdict |
|---|---|---|
| `interrupts_safe`, `processes_alike`, `block_reused_worker` and three planted bugs | Fresh processes | Obsolete; `processes_fresh` forbids any reuse, and `hashes_equal` remains |
| `planned_stops_exact`: one repeated step | The reference step | Strict: the count is exact on every rank. A generation with a trial restore is exempt, and `held_commits_last` bounds it |
| `exactly_once` | Moved; mixes and packing | Strict: the check of a single dataset is the same |
| The model reads each rank's order, except for plain JSONL | Other formats' order depends on the rank count | Strict: `exactly_once` uses no loader |
| `unverified_keys=["generations"]` | The state is verified | Strict: `fencing` checks that key |
| No early write in a process's first 6 steps | The background copy must be enabled first | Strict |
| Planted bugs: fewer kills, and `--no-replay-check` | The product's check would fail first | Strict: the same audit check must fail |
| `destroy_newest_part`: any object that no older pin shares; silent corruption too | Shares, independent bases | Strict |
| A local run restarts with two lost votes | Witnesses | Strict: more faults are injected |
| A forwarded connection is refused only on a trusted network | Encryption by default | Strict: `traffic_encrypted` covers the rest |
| `parse_events` skips a line that does not parse | A cut can follow a nested `}` | Strict: a missing step fails `exactly_once` |
| Fixed schedules: more damage; packed `jsonl.zst` and local snapshots on five machines | New features | Strict: the seeds and earlier faults remain |

## Changes for independence of the load, and the fourth round of programs

| Change | Reason | Verdict |
|---|---|---|
| `test_shared_content`: an interval of 2, 16 steps, and a wait for the permit | A slow commit skipped a checkpoint | Stricter: the retained steps are asserted |
| `wait_for_permit` in two fault jobs | The same | Strict |
| `kill_launchers` waits for every thread of the nodes | A port was still in use | Strict |
| The pandas comparison includes types and attributes | CSV omits them | Stricter |
| `test_agent_memory` leaves the priority alone; OpenMP threads do not spin | Both slowed other tests | No assertion changed |
| The FSDP example may take 600 s | It takes 240 s on 2 cores | No assertion changed |
| The unsupported value is `object()`, not `len` | Functions are now supported | Strict |
| The fault injection reads the step from the cursor | It hung on a `range` that starts above 0 | Strict |

## An intermittent failure

In two full runs on Python 3.14, `test_background_copy` found a copy not deferred. The cause is unknown: 48 runs of
the file and 3,903 tracked heap arrays did not reproduce it. A retry of the setup's dry run was added and then removed,
because it could hide the cause. [It was page migration](flaky-tests.md#test_background_copy-on-python-314).

## After 0.2.0

Every changed or removed line of an existing test, from `ece3c42` to `b3d9d12`.

| Test | Cause | Verdict |
|---|---|---|
| `tests/unit/state`: variables are named, not restored | Only `state` is saved | Strict: the exact names are asserted. The database cases are obsolete. |
| `test_only_a_changed_program_...` | An unchanged attribute keeps its new value | Strict |
| `test_stored_runs`: two jobs of 0.2.0 are edited first | The same | Strict: the output's digest is unchanged, and the unedited job is refused |
| `test_five_candidates_...`: at most 10 generations on each of 64 seeds, not 6 on each of 8 | It had failed. 0.2.0 exceeds 6 on 8 of 256 seeds. | Loosened, although the first reading called it tightened. Five seeds could exceed the old bound, and seed 1 needed 10. [The backoff is fixed](election-backoff.md), and the original test is back. |
| `test_numbered_keys`, now `test_object_keys` | [Portable paths](object-keys.md) | Tightened. Aliases that had to be named must now be exact, but no case read the items by key; `test_shifted_items_stay_under_their_keys` does. |
| `absent_as_wiped` violates `newest`, not `fencing` | Another check fires first | Strict: the same scenario must catch it |
| The checker's deadlines for damage; `plant_unverified_base` | Read-backs expire; a new parameter | Stricter; the same bug |
| `BAD_MACHINE_SEEDS` has another range | It overlapped `LATE_DAMAGE_SEEDS` | Tightened: seed 19,000,941 passes without the fix that it was to test, so `test_lost_quorum` covers that |
| `test_3000_checkpoints_...`: growth below 80 objects, not a total below 500 | More constant objects | Stricter for a leak. The constant is no longer bounded. |
| The audit's `request_stop` accepts exit code 1 of a stop without its checkpoint | The new exit code | Strict: `planned_stops_exact` rejects that unless another fault intervened |
| The audit's variables are in `state`; `variables_not_restored` is gone | Only `state` is saved | Tightened: `generator_not_restored` must fail the same check. The audited job has no other variable, so `unrecorded_loss` is planted in the simulator. |
| `pending_offset` is not sought; the timer's test; endless streams | Every local is compared; `endless=True` | Strict: a declaration restores the seek, and no record may be lost |
| `test_cursor_of_the_first_release_resumes` | Moved | Stricter: the releases wrote the cursors. One kind is skipped before `datasets` 5.3, which has another order. |
| `test_global_draws`, `test_failure_detector`, `test_changed_buffers` | Moved code | Strict |
| `comparison.py`: a `Generator`, a `Tree` and a structured array by their parts | Addresses and padding | Strict |
| The programs' `changed_names` | Only `state` is saved | Stricter than `refusal_names`: the names are exact, and the correction must be identical |

No correction declares progress. Each declared variable is a resource, a cache, a constant, only printed, or
rebuilt from `state`. Three programs have a `limit`, each of which the design states: `variable_running_hash`
and `variable_duckdb_table_after_loop` change C objects, and `torch_default_dtype_set_once_late` a library's global.

## After `86ed77d`

Every changed or removed line of an existing test, apart from imports and renamed identifiers.

| Test | Cause | Verdict |
|---|---|---|
| `test_five_candidates_...` | The backoff is fixed | Restored: its text, seeds and bound are those of 0.2.0 |
| `test_manifest_on_an_unreachable_minority_...`: the start steps 0, 4, 4 without their generations | The original waits for generation 2 to start, and times out with the new backoff | Strict: three generations start, and none from the buried manifest. Their numbers are no promise. |
| `test_crashes_at_random_...`: at most one crash at each step | With other draws, the original fails the job by the rule for one step | Strict: only the rule under test can now end the job |
| `test_3000_checkpoints_...`: the timeline is left out of the object count and the record's size | The stored timeline | Tightened: nothing bounded the live timeline. With it, the count must not grow in the second half. |
| `_check_bounds`: milestones, and one more checkpoint with an archive | Milestones | Strict: the bound without those options is the same |
| `test_one_rank_is_followed_...`: one coordinator, which pauses | Reads outlast a pause | Restored: the case with three coordinators runs too |
| `test_messages_equal_those_of_another_noise_...`: the key is given | The launcher stretches the token | Tightened: no test fixed the derivation any more; `test_shared_key_...` does |
| `test_gated_read_back`, `test_gating_scenarios` | A read-back no longer waits | Obsolete. `test_read_back_ignores_a_closed_gate_but_not_a_fence` keeps the fence. |
| `test_guard_closes_the_gate_...`; the audit's probe of withheld credits | A late sender may use the guard | Strict: the idle time is now exact |
| `test_other_encodings_are_rejected`: no gzip | Compression is detected by content | Obsolete |
| `check_trial_once`, `test_hung_worker_...`, `test_attempts_are_counted_...` | A lost leader is a `failure` event | Strict: only that cause is added |
| Failure counts come from the timeline | `total_count` is gone | Strict: the same counts |
| `test_lost_leader`: no trial restore, a wait for the commit, `approx` for two sums | Timing; rounding | Strict, with more assertions |
| Subgroups in `torch_jobs`; `test_stop_succeeds_...`; `test_upload_behind_closed_gates_...` | More cases | Stricter |
| A random token in the fault tests; failure domains in two statuses | New refusals | No assertion changed |
| State tests capture and restore through `LoopState`; `test_help` covers every command | The worker's path | Strict; stricter |
| `test_new_leader_completes_the_last_copy`; another store is no refusal | A second machine writes the record | Strict: the record must name the earlier files |
| The audit's `local_sets_used` allows an uploading milestone | Milestones | Strict: `milestones_not_skipped` forbids a later step, and has a planted bug |
| `planned_stops_exact` skips a generation that repeats a milestone; `readable` skips archive reads | Milestones; archives | Strict for earlier scenarios. `archives_readable` checks those reads. |
| `trial_once` allows a second trial if the job failed before the next commit | The product repeats an unverified trial | The check was wrong. The docs now state the rule, and a test covers its limits. |
| `fencing`, `exactly_once` and `lost_variables_reported` ignore what a resume from an older archive has discarded | Scheduled archives | Strict: the exemption ends at the archived generation or step |
| `read_back` and `present` events of real machines move 0.2 s back | Their clocks differ | Looser by that allowance, which other events already had. Runs on one machine have none. |
| Two planted bugs have other scenarios; the fixed schedule has an archive | | Strict: the same checks must fail |
| `archives_pruned` ignores a record that a paused writer wrote after the last copy | No later copy exists to prune it | The check was wrong. Every earlier record still counts. |

## Tests changed for release 0.4.0

Every test of `f8c229e` that was changed or deleted up to `c1c8d56`. *Bug* means that the old test asserted a listed bug.
Fakes, arguments and planted source lines that only follow an interface are not listed.

| Test | Change | Reason | Verdict |
|---|---|---|---|
| `test_store_outage_is_lost_time_and_no_failure` | The outage started half a step later | The original failed | Looser, and since undone: the original timing passes, because [the model now probes the store](bugs/skewed_store_outage_evicts_rank.md) as the real worker does. |
| The audit's `lose_variable` | Was skipped with `--keep-serving` | None given | Looser, and since undone in the form that the reader proposed. |
| `test_slow_machine_...[train_ddp]` | 100,000 declared steps, of which 400 run; no trial restore | The move depended on the host's speed | The test was wrong. The assertions are equal, but a move pays off more easily. `train_numpy` is restored. |
| Planted bug `lasting_read_back` | Disables two limits | A new idle limit | Tightened: nothing tested the age limit alone; `test_read_back_expires_while_...` does |
| Planted bug `unchecked_presence` | Another scenario | The idle limit finds the old damage | Strict: the same check must fail, and the old scenario still runs |
| `test_node_whose_fsync_fails_...` | 6 nodes | Five voters shrank to four | Bug. Tightened: the default timeout is restored, and five nodes have a test. |
| `random_faults.py` | A host is added before a drain; `needed_machines` are replaced too | A drain must leave three storage nodes | Tightened: a suspended drain blocked the seed's later stops and drains |
| `test_drain_that_would_stop_...`, two drain tests in `test_repeated_commands` | One more machine and refusal; completion comes from the record | Drains left two nodes, or moved no data | Bug. The simulator tests the silent node. |
| `test_unreadable_file_...`, `test_media_error_...` | A read error is raised, and the file stays | Read errors deleted intact data | Bug |
| `test_rank_that_computes_...` | `--step-timeout` limits it only if it is alone | It was evicted | Bug |
| `test_lost_variables`, `test_launch_scenarios`, `launch_model`, `lost_variables_reported`, `unrecorded_loss` | A recovery is refused; the checks of recorded losses are deleted | The job committed wrong output | Bug. A stored run covers the reports. Only a mutation, and no planted bug, fails `lost_variables_refused`. |
| `test_accepted_change_resumes_by_count_...[batch_size]` | Exact records | Records were skipped | Bug |
| `test_each_url_is_listed_by_one_rank` | Each rank lists it | A mirror's missing shard was left out | Bug |
| `test_running_job_keeps_its_file_list`, `test_spare_that_has_used_other_files_...` | Replaced | The launch records its files | Stricter: the spare must have its peers' files |
| Two tests of a rollback across a new `batch_size` | The exact difference is named | Checkpoints keep their fingerprints | Stricter |
| `test_mismatch_names_the_argument_...` | A changed value has no position | Its digest leaked short secrets | Bug |
| `test_ended_launcher_leaves_nothing_behind` | Waits for 10 processes | It raced with the standbys | Stricter: they must exit too |
| Two tests in `test_parquet` | The cache has a hidden name | Stray files are refused | Strict |
| `test_dataset_digests` | Names digest version 1 | A new version | Strict: the same value, and another test covers the choice of version |
| Five programs | Three need no correction; two must be named | Fixes | Stricter |
| The audit's failure domains and read-back probe; `test_archive_writers` | Explicit domains; unreadable fragments do not count; one more refusal | New rules | Strict or stricter |

Read by a second reader, a model, which wrote none of these changes.

## After `c1c8d56`

Read by another model, which wrote none of these changes. Moved cases and messages that only follow an interface are not listed.

| Test | Change | Verdict |
|---|---|---|
| The simulator's worker probes the store | It lacked the real worker's probe | Strict: it probes only in a collective, after the real probe's longest delay. Two expected failures became tests. |
| `test_stored_derived_digests` | Two tests skip without pandas 3.1, whose private fields the stored digest covers | The test was wrong for other versions. pandas is not pinned, so its next release ends this coverage without a failure. |
| `test_file_that_a_spare_lists_...` | One rank, because a second one raced with the new file | Tightened: `test_file_that_only_a_spare_has_is_reported_with_two_ranks` has no such race |
| `test_collator_..._may_hold_the_model`, `test_collected_range_...` | Their fixes were undone, and partly redone | The remaining cases are expected failures and known issues |
| `test_shared_instances` | Seven tests of an exact restore, which was [deleted](bugs/listed_constant_copied.md) | Weaker behaviour: a refusal by exact name. Tightened: the frozen constant had no replacement. |
| `test_constant_is_not_named[cache]` | Removed once `Voronoi` was fixed | Tightened: it now shows the README's `ShortTimeFFT` |
| `test_read_ahead`: no `pairwise` | An ordinary `for` is not traced | Looser: over a range, it is refused only at a resume, as a lost variable. That was seen on real processes. |
| `test_archive_integrity`, `archive_model` | An accepted loss is a gap | The old test asserted the bug. The model accepts any gap once a loss is accepted, but the scenario asserts its exact range. |
| `test_empty_storage_needs_create`, `test_empty_machines_wait_...`, `test_job_that_empty_machines_created_...` | Other layouts, for the new rules of creation | Strict: the same assertions, and a scenario covers each new wait |
| `test_results_come_from_s3_...` | Waits for the state, and asserts the error | Strict: both must still hold in one status |
| `test_encryption`, `test_noise_interoperation` | CPace | Strict: the server's share must depend on the token. The vector of its specification and a test with a wrong share are new. |
| `omit_state`, `checked_jobs`, `verified_jobs` | The defects avoid new checks, which refused them earlier | Strict: the replay check must still find them |
| `test_setting_that_..._is_named`, `test_invalid_arguments_are_refused`, `sklearn_online_topics_after_loop` | A seed is refused; `OrderedDict` and the vectorizer work | Strict or stricter |
| `test_stop_takes_two_steps_...` | An expected failure, because its fix was undone | Weaker behaviour, and a known issue. Another test bounds the stop at three steps. |
| `test_new_job_yields_to_a_majority_...` | A job with its own commit yields too | New behaviour. A minority must still be ignored. |
| `test_job_identity`: a checkpoint every 4 steps | A slow upload could skip step 4 | The test was wrong. The assertions are equal. |
| `move_rank_to_spare` plants its error half a failure timeout later | A cancelled preload cleared it | The assertions are equal. The reason was not checked on real processes. |
| The simulator's checker, and the planted bugs `voting_empty_disk`, `no_unconfirmed_rule` and `no_probe_round` | A write-back may change `member_process_ids`, and those ids would hide the three bugs | Strict after two additions by the second reader: the record's size counts the ids, and each of the three scenarios also passes without them |
| `test_spare_copies`, `test_launch_lists`, the audit's `ignore_local_set`, the Slurm stand-ins | Races in the setup; new calls | Strict: no assertion is weaker |

Each script that was deleted from `tests/known_bugs` has a test of its cause, or an expected failure. Most of those are unit or
simulator tests, where the script ran real processes. One was tightened: nothing showed that SIGTERM ends a command whose job is
`waiting`; `test_blocked_drain` does. No test has SIGHUP to a launcher whose worker has children, or real launchers that exit after
the leader's crash at the job's end.

Two later changes had no second reader. The audit's `crash` probe observes `handle_worker_death`, which now records the failure.
`test_environment_variable_is_named_only_if_the_job_reads_it` has one more key, and its keys start unset.

## After `9dac637`

Read up to `9016f87` by another model, which wrote only the last change in each of the first two rows. *Narrower* means equal assertions, but
an order of events that the test no longer meets. [flaky-tests.md](flaky-tests.md#orders-of-events-that-tests-waited-out) lists those orders.

| Test | Change | Verdict |
|---|---|---|
| `test_tutorial` | It accepted a run that did not repeat step 100. Rank 0 now waits for each of the two kills. | Looser, and since undone. It also asserts the failure's cause and rank. |
| `test_restarted_leader_with_a_target_...` | A new launch id and local snapshots replaced the old case. It now has all four combinations. | Tightened. One coordinator is no longer an expected failure, and late agents are new. |
| `test_variable_digest`, `test_fault_choice`, `test_digest_log` | `deadline=None` | The examples and assertions are equal. Hypothesis's default limit of 200 ms for each example is gone; it was no promise of the product. |
| `test_lost_leader` | Waits until the lost time is committed, and ends the leader's agent before its coordinator | Narrower: an agent that outlives its leader counts twice. It passed 12 of 12 runs under load. |
| `test_machine_that_missed_the_end_...` | Kills the paused machine's worker, and holds the job until all machines have started | Strict: that worker had imported the test's old `epochs`. The stale launcher and nodes still wake, and `test_paused_worker_is_rejected_everywhere` wakes a worker. It passed 12 of 12 runs under load. |
| The stops in `test_operations`, `test_machines` and `test_verification` | Wait for `running` | Narrower: an earlier stop takes no checkpoint |
| `test_whole_termination` | The leader's machine gets SIGTERM first | Narrower: its drain is never late |
| `test_coordinator_that_was_paused_during_a_stop_...`, `pass_gate` | Waits until the stop has reached each rank | Strict: the test had assumed that order |
| `test_job_with_tls_...`, `test_command_exit_codes` | Wait for all storage nodes, or for the spare | Strict: no assertion changed |
| `test_trial_restore_finds_a_difference_...`, `verified_jobs` | Generation 2 waits until the defect is planted | Strict |
| `test_stale_standby` | The job edits its file before the loop | Strict: the standby must still import the edit |
| `test_byte_that_changes_during_the_upload_...`, `test_corrupt_local_snapshot_...` | `list_snapshot_buffers` ignores descriptors that close meanwhile | Strict: each buffer still gets a flipped bit |
| The audit's `retract_commit` and `retract_generation` | They append a lower status, and leave the last one | Strict: the same checks must fail |
| `test_stored_derived_digests` | No skip. Without pandas 3.1, `days` is in `process_local`. | Stricter |
| Expected failures in `test_code_fingerprints`, `test_loader_records`, `test_launch_lists`, `test_program` and `test_read_ahead` | `strict=True`, with the exception's type | Stricter |
| `test_first_restore_in_a_later_batch_needs_prefetch_0` | Seeds PyTorch first | Strict: the expected failure no longer depends on earlier tests |
| `test_shuffled_loader_...`, `test_persistent_validation_loader_...` | Expected failures, because their fix was undone. Both were new after `9dac637`. | Weaker behaviour, and known issues |
| `tests/ports.py`; the helpers of `test_serving` | A process reserves its block of ports; an argument for options | No assertion changed |
| `track_state` in `tests/unit/state/helpers.py` | The job's code is the running test's file, as for `create_loop_state`, and no longer every test module | No assertion, input or limit changed. Scanning all test modules 600 times took `test_malformed_structure_...` past its 300 s on a loaded machine. |
| `test_earlier_outcome_without_a_quorum_...`, `test_stop_is_repeated_until_the_partition_ends` | A real `Job` with a stub client replaces the stub job, because `Job` now confirms outcomes. The first also has `failed`, in generation 1. | Stricter: no assertion changed |
| `test_rollback_in_format_version_3_defers_the_copy_until_a_commit` | Its record names the launch that committed the step | Narrower, as its second reader found: a commit of 0.3.0 [no longer suffices](bugs/other_archive_forgets_rollback.md). `test_commit_of_an_earlier_launch_...` has that case for this release. |
| `test_reader_waits_for_the_end_of_a_write_back`, `test_restart_on_the_same_mount_does_not_wait` | They replace one module's `time`, and no longer the global `time.sleep` | Strict. The threads of earlier tests' storage servers called the replacement too, which failed the first test once. |
| `test_repeated_warning_is_logged_once`, `test_value_that_exposes_no_contents_is_named_once`, `test_server_that_closes_...`, `test_missing_http_file_is_not_retried` | They ignore the log records of earlier tests' threads | Strict: all records of the tested code still count |
| `test_progress_of_the_index_is_no_blocked_download` | Sends the progress text once the assigned download has begun | Strict: no assertion changed. The end of the cancelled early download cleared the text in 4 of 16 seeds, and in the default seed after a [change of the write-back](bugs/restarted_node_stays_ignored.md). |
| `test_attribute_resets.py` | Three expected failures, because their fix was undone. `test_values_of_the_new_process_are_kept` no longer resets `best`. All were new after `9dac637`. | Weaker behaviour, and a known issue |

## After `6d2904c`

Each change was read by a model that did not write it.

| Test | Change | Verdict |
|---|---|---|
| The `relaunched` drain in `test_repeated_commands` | Four cases replace it, because it expected success for a machine that had rejoined | Tightened: nothing showed any longer that a forced drain does not count |
| `test_machines`, `test_extension_runs_once_...` | Wait until `redundancy` counts the confirmed nodes | Strict: no assertion changed |
| The simulator's bound on retained checkpoints | Pinned ones do not count | The bound was wrong, since pins are kept in addition. It is equal without pins. |
| `test_rollback_archive_state` | Asserts the decision instead of a field | Strict |
| `planted_bugs`, `archive_model` and three stubs of reports | New fields | Strict |
| `test_stored_parity`, `test_stop_scenarios`, `test_lease_renewal` | More cases | Stricter |
| `test_upload_uses_the_fourth_node_of_a_domain_after_an_abort` | Replaces an expected failure, and takes its placement from `StorageView` after one abort | Same cut links and assertion, and it fails without the fix. Weaker in one respect: the first attempt may abort, which no guarantee excludes. |
| `test_rewritten_files_give_the_same_index_with_and_without_a_recovery` | Adds no shard under a glob pattern | It asserted that the shard was omitted, which is a wrong result. `test_rewritten_dataset_with_an_added_shard_is_refused` has that case. |

## After `7c01453`

Each change up to `976673b` was read by a model that did not write it. No test file was deleted.

| Test | Change | Verdict |
|---|---|---|
| `check_failures_counted` | A machine's upper bound also counts its earlier `lost_with_leader` events | The old bound would reject [correct counts](bugs/machine_lost_with_leader_not_charged.md). Strict: each count still needs its own logged event, and the total and the lower bound are unchanged. As with `failure` events, it trusts the log, and it does not require the new counts. Only the simulator's tests detect a false, double or missing charge. |
| `test_resume_after_stop` | An expected failure, which required the old commands to have exited when `stop` returns, now resumes at once | Another property: `stop` still returns first, and the [new command waits](bugs/stop_returns_before_nodes_exit.md). Strict for the reported bug: the resume must run, and the old commands must exit 75. |
| `test_output_after_an_accepted_loss_is_readable` | No longer an expected failure. It reads with `--accept-lost-output`. | Same fault and workload. Stricter on the result: exact bytes, the gap's range and a resume. A read without the option must now fail. |
| `upload_across_cut_links` | Takes its placement from `StorageView` | Strict for the tests that passed. The fourth node's test allows one abort, as the previous table says. |
| `transfer_float8_tensors` | Shares a helper, adds `gather`, scatters a clone and compares as complex numbers | Stricter: the clone keeps the transposed strides |
| `test_object_that_the_store_damages_fails_the_command` | Also with `--overwrite` | Stricter |
| `test_stored_runs`, `test_stored_cluster` | Also the fixtures of `7c01453` | Stricter: every earlier case remains |
| `create_launch_with_spare`, `Launch.open_dataset`, `answer_probes` | The real probe replaces a constant one. New parameters default to the old behaviour. | Strict: no assertion changed |
| `test_constant_default_is_not_named_if_its_assignment_never_runs` | No longer an expected failure. It calls `run_job` directly. | The old test could not pass, because its helper requires a refusal. Strict: same steps and kill. |
| `test_long_key_and_deep_value_are_saved` | The key's case moved to `test_long_keys.py`, and passes | Stricter. The deep value is still an expected failure, at the same depth. |
| `test_nested_object_keeps_sharing_an_array_...` | Moved to `test_nested_aliases.py`, and passes | Stricter: a refusal no longer counts |
| `test_constant_is_not_named` | Its check became a helper | Strict |
| `test_failure_is_attributed_to_a_machine_...`, `test_extended_lambda_schedule_applies_at_once`, `test_overwrite_keeps_an_archive_that_is_written_...`, five in `test_optimizer_wrappers.py` | No longer expected failures | Stricter: their bodies are unchanged |
| `test_output_after_an_accepted_loss_is_readable`, again | It empties the export's directory, because `--overwrite` is now refused there | Strict: no assertion changed |
| The trial's tests of shared counters and of a held lock; the `LambdaLR` that reads a setting in `state` | Expected failures, because their fixes were narrowed. All were new after `7c01453`. | Weaker behaviour, and known issues |

## After `a9496af`

The reasons are those of each change's author. The second readings follow the table.

| Test | Change | Reason |
|---|---|---|
| `test_storage_node_restarts_after_one_of_three_domains_is_lost` | Now expects the wait and its advice, follows the advice, and runs to the end | Weaker behaviour, by decision: the pause is the cost of second_rack_loss_loses_job. Same faults. A new test covers the domain's return. |
| `test_job_survives_the_loss_of_the_small_rack_after_that_of_a_large_one` | Now expects a wait without deletions | Weaker behaviour, by the same decision: two of three domains are destroyed. |
| `test_disks_of_a_copy_are_ignored_although_they_hold_its_whole_checkpoint` | Renamed; still an expected failure | Unchanged body. A new test has two original disks. |
| `test_relative_links_resolve` | Ignores inline code | `f[0](x)` in backticks is no link. |
| `tests/unit/transport/test_noise_interoperation.py` | The prologue has protocol version 6. | Only the constant changed. |
| `test_record_size_scenarios.py` | Deleted with the record's size limits. | `test_manifest_scenarios.py` tests the limits that replace them. Pins are no longer refused. |
| `test_3000_checkpoints_keep_record_fragments_and_coordinator_memory_bounded` | The peak object count is compared with the first ten samples' peak, not with the first sample (it exceeded that by 92; the limit is 80). The record's size omits `storage_nodes`. | The excess was a running compaction. The peak check is looser; a new one allows only 40 more objects in the lowest late sample. Needs an independent check. |
| Simulator checker | It resolves records from the manifest files, ignores the order of ranks in `outputs`, and expects names for `storage_nodes`. No fault destroys the last copy of a live manifest file. | It adds the `majority` check and two deletion checks. |
| Planted bugs `collected_share`, `shared_base` | Planted in the new code; the first now drops the shares of all checkpoints. | The same scenarios and checks catch them. |
| `tests/audit` | A manifest's parts come from the catalog's files. | It adds `manifests_on_majority` and its mutation. |
| `test_receivers.py`, `test_slow_machines.py`, `fragment_cluster.py` | New report field and constructor argument. | No assertion changed. |
| `test_stop_ends_or_shows_as_waiting_while_all_ranks_hang` | Renamed to `test_stop_ends_while_all_ranks_hang`; no longer an expected failure | It requires `stopped`, not any state but `running`. |
| `tests/unit/launch/test_blocked_drain.py` | The fake poller has `repeat_command`. | Its assertions are unchanged. |
| simulation/test_receiver_scenarios.py | Expects 0 fragments on a slow machine and 4 in an even upload, not 1 and 3. | Still exact. 12 machines now have parity 3, and a rank's own machine holds no fragment. |
| simulation/test_speed_scenarios.py, `start_colocated_job` | Sets `parity_fragments=2`. | It keeps the code for which its unchanged counts were derived. |
| unit/coordinator/test_receivers.py, test_slow_machines.py, test_spare_storage.py | Count 10 remote holders, not the own machine and 9. | The bounds per fragment are unchanged, and the first two also assert that the own machine is left out. |
| unit/coordinator/test_import_failures.py | Stubs `can_store`, not the removed `domain_count`. | No assertion changed. |
| audit/planted_bugs.py, `lower_parity` and `trial_repeated` | Follow the moved code. | They plant the same bugs. |
| `test_drain_does_not_wait_for_an_object_that_is_lost` | The launch with `--accept-lost-output` follows the loss. | The option no longer accepts a later loss. The assertions are unchanged. |
| `restart_machine` of `test_serving.py` | A restarted command prints `has run no step` and exits 75. | That is the new rule. The job must still be `finished`, with the right output. |
| Two `test_extension_beside_a_serving_majority_*` | Merged into `..._exits_75` | It also checks the exit code and the remedy. |
| `test_version_of_any_library_that_the_job_imports_is_compared` | It also allows the dependency that it upgrades. | The refusal is asserted as before. |
| `known_client/local_rank_zero_on_one_machine.py` | Replaced by `test_local_rank.py` | It requires the refusal, and tests the option. |
| `test_version_of_a_dependency_of_a_library_is_compared`, `test_machine_with_another_version_of_a_library_is_named_at_the_launch`, `test_accepted_loss_needs_no_option_in_the_next_launch` | No longer expected to fail | None |
| `test_measured_cost_of_a_held_commit_prevents_a_move`, `test_spare_listings.py` and other users of `CoordinatorContext` | They use the new attribute paths. | The assertions are unchanged. |
| `test_two_old_images_of_an_earlier_launch_join_once_the_job_runs` | Also runs with 5 nodes, and checks the longer advice. | The case of 7 nodes remains. |
| `test_mismatched_calls_are_named_and_no_rank_gets_a_result` | The case `scalar` passes 1 instead of 0 beside 0.0. | 0 is now accepted there. New cases refuse 0 beside an array, and integers that cancel each other beside floats. |
| `test_all_reduce_accepts_an_empty_sum_beside_floats` | No longer an expected failure | It passes unchanged. |
| `test_resume_calls_no_method_of_a_class_that_the_checkpoint_names` | Replaced by `test_class_outside_the_initial_state_needs_the_option` | It also observes `UUID.__hash__`, but with a real archive, and checks the refusal and its remedy. |
| `test_variables_are_named_but_no_view_clock_or_progress_bar` | Passes `--trust-archive` | Its archive names a function, which is now refused first. The assertions are unchanged. |
| `test_schedule_lengths.py`, `test_changed_schedules.py` | Tests of recomputed rates, and all expected failures but one, now require the refusal. The test of a probed constant is deleted. | The recomputation is deleted. The manual's remedy is compared with PyTorch's longer schedule. |
| `test_changed_settings.py` | Each replacement must first be refused, and then resumes with the printed options. A new base rate under a `LambdaLR` is refused. | Same expected values |
| `test_drawn_value_is_not_replaced`, `test_reordered_list_keeps_its_values` | Moved to `test_consent.py` | They require the refusal by key, and test the remedy. |
| `test_list_may_change_at_its_end`, `test_replacement_of_a_seed_needs_a_confirmation` | Pass `state`, or `state:KEY` | Same expected values |
| `test_stored_snapshots.py`, `test_stored_variables.py`, `test_stored_runs.py` | Resumes of 0.2.0's moved variables are deleted. | That code is deleted. Each variable must be named, and the state must open. |
| The two expected failures of `test_rollback_archive_state.py` | Require the refusal | A stored run follows the advice. |
| `test_loss_that_release_0_3_0_recorded_is_reported_and_refused` | A declaration no longer resumes the job | It also requires the warnings of `output` and `load_state`. |
| Changed-program tests of `test_exact_values.py`, `test_library_objects.py`, `test_object_keys.py`, `test_optimizer_wrappers.py`, `test_outline_size.py`, `test_unsaved_values.py`, `test_stored_input_changes.py` | Pass `state` or `state:KEY` | Same expected values |
| The validation loader tests of `test_stored_rules.py` | The expected failures require the refusal; the others pass `release` | Same expected output |
| `test_stored_library_job_resumes_to_the_expected_bits` | The PyTorch jobs up to 0.3.0 pass `release`. The NumPy job of 0.1.0 uses its upgraded source. | Same expected bits |
| `test_lost_variables.py`, two tests of `test_variable_check.py` | Jobs with an undeclared variable now exit 1 at their first checkpoint. The refused mid-run recovery and refused trial are deleted; `check` refuses before any fault. | Those states are no longer reached in a run without races. New launches, imports and a recovery after the last checkpoint are still refused, and a late local tests a failed and repeated trial. |
| `test_launch_scenarios.py` | One test of the early failure replaces the refused launch, the refused trial and the slow rank that stays. The recovery from a local snapshot kills the worker earlier. | It also checks the refused launch, and the merged names. The guard against moves is deleted. |
| Nine expected failures of `test_known_issues.py`, three of `test_attribute_resets.py`, one of `test_optimizer_wrappers.py` | They assert the refusal's exact name, most in `test_named_state.py`. | Each kind also compares a corrected job with its uninterrupted run. |
| Four other tests of `test_attribute_resets.py`, `test_write_does_not_reach_an_array_while_a_constant_shares_the_table` | They list the new name. | Their assertions are unchanged. |
| Tests of the environment, DuckDB and exempt subclasses in `test_hidden_progress.py`; `test_usual_logging_needs_no_declaration` | They expect names where an exemption is deleted. Two tests of the `setdefault` analysis and a `monotonic_ns` variable are deleted. | More is refused, and nothing less. |
| `test_environment_variable_that_only_a_library_reads_is_not_lost` | It computes the name, and is renamed. | With a literal name the job is now refused. |
| `known_client/late_change_fails_first_recovery` | Deleted | `test_omissions.py` and the late local in `test_lost_variables.py` replace it. |
| `torch_pruning_during_training` | It expects `state/model/0<hooks>` in place of a refusal at the resume, and has a correction. | The name is exact, and the corrected program must be identical. |
| `test_stored_snapshot_resumes` | It uses the real `sys.stderr`. | Its assertion is unchanged. The job's thread subclass is now checked, and reached pytest's readable capture file. |
| `test_misuse_raises_at_the_call` | Its job lists two variables. | Its assertions are unchanged. |
| `loader_runs.Run` (all `test_loader_*` that use it) | Simulates a second rank with `max_batches` batches | Same steps and expected values; padding now needs a longer peer |
| `test_loader_epochs.run_job`, `test_torch_loader.run_steps` | Stop at `EndOfInput` | Each epoch's records are still compared |
| `test_epoch_may_be_shorter_than_the_first` | Resumes at steps 12, 17, 18, 19 and 22; asserts 22 steps | Steps 24 and 29 had no records and no longer exist; each epoch's end is covered |
| Three expected failures of `test_loader_initial_position.py` | Replaced by `test_position_that_cannot_be_applied_is_refused` | Same programs, refused by name; the remedy is tested |
| `test_collator_in_loader_processes_may_hold_the_model` (expected failure) | Replaced by `test_collator_that_holds_the_model_is_named_at_the_launch` | Both remedies are tested |
| `test_model_that_a_loader_process_uses_is_named`, `test_model_of_a_seq2seq_collator_is_named_if_other_code_can_read_it` | `UsageError` at the launch, not `MismatchError` at the resume | The same name, earlier |
| Expected failures for shuffled loaders, persistent processes and an incomplete pass | Assert `<order>`, `<processes>` and `<partial pass>` | Refused by exact name; remedies are compared with a plain loop |
| Four tests of `test_validation_loaders.py`, `test_declared_loader_resumes_from_its_state_dict`, the validation loaders of `test_stored_rules.py` | List the new names (the stored jobs with `--allow-change code`) | The same comparisons |
| `test_shuffle_buffer_of_a_stream_is_named` | Also expects `<partial pass>` | Still an exact list |
| `loader_offset_reset_at_end` (tests/programs) | `fault_steps` 18 and 24 become 14 and 20 | Its epoch lost four steps without records, so step 24 no longer exists. The faults still strike batches 2 and 8 of epoch 1. Step 12 still follows the last batch of epoch 0. |
| `test_changed_input`: eight tests of the function digest, and `function_digests_7c01453.json` | Replaced by three tests of `version` and the confirmation | The digest is deleted. Every edit without a `version` is refused, also behind a wrapper. |
| `test_global_draws`, `test_close_does_not_wait_for_a_blocked_transform`, `test_step_does_not_change_the_options_of_a_prefetched_call` | Pass `prefetch=8`, the former default | Same assertions; new cases cover the default. |
| `test_tokenizer_that_seeds_a_global_generator_is_refused` | Compares the generators' states instead of whole snapshots | Snapshots now name the test's locals. All three generators are still compared. |
| `test_transform_gets_the_original_record_in_each_epoch` | Nested writes in eight kinds of record | Its expected failures now pass. |
| The expected failures for Delta Lake, two credentials and an added shard | Assert the refusal and its remedy | They compare the remedy's records with those written. |
| `test_arithmetic`, `verified_jobs.py` | The `GeneratedDataset` has a `version`. | Same assertions |
| `test_stored_input_changes` | The edited job uses a dataset class with the same fingerprint. | It still shows that a rollback needs no `--allow-change dataset`. |
| `known_bugs/clients/compiled_kernels_depend_on_earlier_shapes.py` | Replaced by `test_compiled_shapes` and `test_input_rules` | The script passed. The tests check which kernel each shape gets. |
| `test_unverified_resume_refuses_a_change_of_the_state_before_the_first_batch` | Resumes with `setup` instead of `state` | Same expected output. It also requires that `state` is refused. |
| `test_named_groups.py::test_sum_in_place_follows_the_reference_tree` | Calls `ShareGroup.sum_in_place`, because `may_overwrite` is deleted | The same inputs, schedules and reference, through the call that PyTorch uses |
| `test_shares.py`: the tests of sums, and of gather and broadcast | Also run on the hypercube, on more rank counts, and with a read-only root | Every earlier case remains |
| `test_values.py::test_all_reduce_refuses_unsupported_values_and_stays_usable` | The refused list is now a set | Lists are supported. `test_nested_sums.py` tests their refusals. |

### Second reading of the library's changed tests

Read by a model that wrote none of these changes.

**Read:** every hunk except import lines of `git diff a9496af 656c58b9 --diff-filter=MD` for tests/unit/{state,data,worker}, tests/fixtures, tests/programs,
tests/cluster/pytorch and tests/known_bugs.
**Not read:** the bodies of the eight wholly deleted files; of test_named_state.py, test_consent.py and test_compiled_shapes.py, only the test names;
tests in other directories (test_lost_variables.py, test_launch_scenarios.py, test_serving.py and others).

#### Weaker than the ordered change requires

| Test | How | Now |
|---|---|---|
| `test_seeding_through_a_method_of_the_generator_is_refused`, `test_transform_that_restores_a_generator_runs_between_steps` | An easier seed, and a passing case turned into an expected failure. They hid a regression with default settings. | Restored |
| Five lock tests of `test_shared_datasets.py` | Deleted as ordered, but the replacement uses no `GeneratedDataset`, which then gave wrong results. | Restored, with the lock |
| `test_stored_snapshots.py`: `test_new_rate_beyond_the_size_limits_is_refused`, `test_large_list_that_steps_have_changed_resumes_once_confirmed`, `test_key_that_may_be_new_or_deleted_is_refused` | They no longer require the refusal to name the key. Only checkpoints before 0.3.0 are affected, and they are still refused. | Left |
| `compiled_kernels_depend_on_earlier_shapes.py` | The script is deleted. Its unit replacements check which kernel a custom backend gets, not the bits of Inductor after a resume. | Left. One manual Inductor job with fixed shapes, and one `aot_eager` job with 13 shapes, were exact. |
| `test_stored_library_job_resumes_to_the_expected_bits` | Every PyTorch job up to 0.3.0 passes `release`, so it does not show that a verified one resumes without the option. `test_version_3_view_that_no_step_verifies_is_refused` covers the decision only. | Left. The fixture's `arithmetic` differs from this machine's, so I could not check it. |
| `test_tokenizer_that_seeds_a_global_generator_is_refused` | Its reference is now the product's own `record_draws`. | Left; minor |

#### Accepted

- ae779c93: the epoch has 12 batches, and had 16 steps. Steps 18 and 24 were batches 2 and 8 of epoch 1, as 14 and 20 are now. Equivalent.
- `loader_runs.Run` adds a longer peer, so those tests keep their steps but do not reach an early end of the input. I ran that path
  with kills at epoch ends, a stop, an archive and an extension: exact.
- `test_stored_snapshot_resumes` patches `sys.stderr`. A real job with a `Thread` subclass needed no declaration, also in an upgrade.
- The deleted resumes of 0.2.0's variables (including the one from parity), function digests, recomputed rates and `setdefault` analysis follow from ordered deletions.
- Each expected failure that left `test_known_issues.py` has a replacement, by its name or by the table above.

Read the whole diff a9496af..0db733ac of the cluster's tests, by reading only. Later commits are unread.

Weaker than the behaviour change requires:
- Planted bug `collected_share` now drops the shares of all checkpoints, not only of older ones. It no longer shows that the
  checker notices the loss of an older checkpoint's share.
- `test_3000_checkpoints_...`: the peak is compared with the first ten samples' peak. The new bound of 40 on the late minimum is stricter
  for a steady leak, so I accept it; a peak in the first 1,000 commits is now unbounded. The record size omits `storage_nodes`, in every
  test that reads `max_record_bytes`.
- `test_slow_machines_receive_nothing_...`: with racks and more than 10 machines, nothing is asserted of the own machine.

Deleted, and in none of the changed-tests.md that I read (I did not read those of variables, restore, data or torchloader):
- `test_trial_restore_is_refused_also_by_the_next_leader`, `test_slow_rank_stays_if_its_move_would_lose_a_variable` and
  `test_recovery_runs_no_step_until_the_variables_are_declared`. The failure at the first snapshot justifies these deletions.

Accepted: the voter scenarios, the serving tests, the accepted-loss drain, the deleted record-size tests (their limits are gone;
I did not read their replacements), the two archive refusals, the receiver counts and the audit's probes.
`can_lose_manifests` also filters the faults of existing seeds, but only those that destroy a file's last copy.

## Late disks and late notices

- `test_two_old_images_of_an_earlier_launch_join_once_the_job_runs` follows the new advice, and empties both directories. Two such disks cannot be told from
  the originals of a copy, so they are now ignored at any time. `notice_faults.send_notice` names the launcher, and also models the last archive copy and serving.
- The tests of the archive's advice check `loss` instead of a phrase of the message.
- The stub of a plan in `test_blocked_drain.py` has a launch id.

## Global batches

- `test_skip_steps_continues_another_job` lost its expected failure, and now requires an exact result or the refusal. The other tests of
  `skip_steps` with `batch_size` pass the `skip_world_size` that a new job needs.
- `test_counts_and_positions_agree_with_the_enumeration` calls `find_end` with a mapping, and also checks the new methods. The planted bug
  `mix_position_not_restored` follows its line.
- The simulator's checker and archive model compare with a reference that is resized where the record says, and accept a lower step only
  after a rollback that the operator has requested. They now also check each step's worker count. The planted bug `incomplete_set` lowers
  the count that the search now reads.
- The stubs of `test_concurrent_output.py`, `move_replay.py` and `test_changed_buffers.py` follow renamed or new methods, and the refusal of
  another `--workers` in `test_errors.py` names the job instead of the checkpoint. Their assertions are otherwise unchanged.

## The leader's scaling

| Test | Cause | Why it is as strict |
|---|---|---|
| `test_restart_of_an_agent_during_a_forced_drain_does_not_stop_the_job`, `test_stop_names_the_machines_whose_data_cannot_move[full disks]` | Both need an unfinished evacuation, which now ends earlier, because no object is rewritten twice | They block its confirmations until their fault. The assertions are unchanged. |
| Two unit tests that build a `ConfirmFragments` | It holds batches | Only the argument has changed. |

## The relay

The relay changes the order of the simulator's random draws, and so the timing of every scenario.

| Test | Change | Why it is as strict |
|---|---|---|
| `test_promise_that_an_old_disk_image_forgot_is_not_counted` | It waits until the muted candidate has a report, and cuts B's relay off from it | The relay would report the old process's exit. The planted bug `no_probe_round` is still caught. |
| `start_long_held_step` | All clocks run at one rate | The ranks ended a step of 200 s up to 20 s apart, so one was evicted in 4 of 10 seeds before this change too. |
| `start_fleet`, `finish_with_intact_pin` | They pin the newest checkpoint, not step 4 | In half of the seeds, step 4 was never committed. The pinned checkpoint must still be intact at the end. |
| `test_uncommitted_output_is_bounded_with_slow_uploads` | The trial restore is off unless the case sets it | The default depended on whether the job lasted long enough. |
| `test_recovery_from_a_local_snapshot_is_refused_also_by_the_next_leader` | It kills the worker once every snapshot is sealed | In 3 of 10 seeds there was no local set to recover from. |
| `test_coordinator_and_workers_ignore_invalid_messages` | The invalid report is inside a `MachineReport` | It also sends a heartbeat without a base. |
| `test_leadership_release_keeps_the_addresses_of_the_other_coordinators`, `test_frame_parser.py` | A storage directive no longer lists the coordinators | The first checks every relay's addresses instead. The second uses an offer's address. |
| `crash_process`, `pause_host`, `reset_connection` | They include the relays | A reset now affects all processes of a machine. |

## Packed ranks

- `NoticeFaults` sent no notice once the current leader had decided an outcome. It now also sends none once an earlier leader has committed one,
  after which the launchers have exited. Seed 71,000,013 reached that case, and destroyed five of ten disks of a job that had ended.
- Three in five notice seeds now run with extra agents, which changes their schedules. The stub of a rank group in `move_replay.py` has no extra agent.
- No multi-process test needed `--no-pack-ranks`: those that expect a wait for a spare use `stepmark run`, which starts no extra agent.

## Moving coordinators

- `test_job_resumes_without_the_disks_of_the_signalled_machines` passes `--no-pack-ranks`. The loss of both coordinators no longer stops the job, so the
  lack of agents does. Its assertions are unchanged.
- `test_standby_does_not_reset_the_progress_line` expects `the leader has not answered` for a standby's reply. A new test expects the old line for a candidate's.
- `test_status_names_recorded_variables_during_an_election` waits for `starting a generation`, the new message of the same phase.
- The simulated operator passes `--accept-bare-majority` also while a node that never was a member has an old image. It used to wait for ever in that case (seed 97,000,026).
- The `process_group` fixture of `test_library_objects.py` passes the size, the rank and the thread to `FencedProcessGroup` separately. Its tests are unchanged.

## Second reading of the changes from `e1dbadc2` to `be9f2780`

A model that wrote none of these changes read every changed line of the existing tests under `simulation`, `audit`, `cluster` and `fixtures`,
and the removed lines of `unit` with their replacements. No test file was deleted. Two tests were weaker than before:

| Test | What it had lost | Now |
|---|---|---|
| `test_two_old_images_of_an_earlier_launch_join_once_the_job_runs` | The old images never met the running job, because the test emptied them first. | `..._are_ignored_and_join_once_empty` starts them, and requires that they are named and that commits go on. That they no longer join by themselves is a change of the product, which the changelog lists. |
| `start_long_held_step` | The coordinators and storage nodes had also lost their clock skew. | Only the agents' clocks run at one rate. |

Accepted as equally strict: the other rows from "Late disks and late notices" to "Moving coordinators", and these changes that no row named:

- The archive model does not require a final copy directly after a rollback. The simulator had no rollback before.
- `fail_worker` hangs no worker of a job that was resized to one rank, as it never did in a job that began with one.
- `test_status_names_recorded_variables_during_an_election` adds its variable in `FailureRecorder`, which now writes that field.
- `test_larger_loss_deletes_nothing_and_runs_no_older_step` requires the exact `loss` instead of any of several messages.

## A skipped checkpoint

| Test | Change | Why it is as strict |
|---|---|---|
| `test_job_survives_the_loss_of_three_of_twelve_machines` | Step 15 is a milestone | It waits for the commit of step 15. On a loaded machine the job passed that step while step 10 was still uploading, and so took no snapshot there. The faults and assertions are the same. |

## Second reading of the changes from `be9f2780` to `69cf023e`

A model that wrote none of these changes read every changed line under `tests`, and ran no test. No test was deleted, and none is weaker.

| Test | Verdict |
|---|---|
| `test_job_survives_the_loss_of_three_of_twelve_machines` | As strict. `decide_checkpoint` skips a checkpoint of `--checkpoint-steps` after `PERMIT_WAIT_SECONDS`, but waits at a milestone. That method is unchanged since 0.4.0, whose manual describes the skip. |
| `test_prestarted_memory_is_used_but_not_part_of_the_peak` | Exact instead of within 5 MB. The process sizes are now stubbed, so it checks only the arithmetic; `test_memory_usage.py` measures real processes. |
| `test_leadership_release_keeps_the_addresses_of_the_other_coordinators` | As strict. It checks the relays' addresses instead of a removed field, and the added host must still become the leader. |
| `test_frame_parser.py` | As strict. The same mutations and invalid ports apply to an offer's address. |
| The simulated job's `input_fingerprint` | As strict. It is empty again, as at `e1dbadc2`. The versions were constant before too, so no seed had a mismatch. |
| `test_two_old_images_of_an_earlier_launch_are_ignored_and_join_once_empty`, `start_long_held_step` | Stricter. These are the two corrections of the previous reading. |
| `test_lost_rank_runs_on_another_machine_until_one_joins`, `test_only_the_relay_connects_and_the_job_survives_its_pause_and_death` | Stricter. They add an assertion or a fault. |
| `test_setup_that_fails_beside_the_worker_is_no_failure`, `test_file_that_changes_after_an_early_read_is_reported` | Stricter. They keep their cases and add one. |
| The relay's planted bug in `audit/planted_bugs.py` | As strict. Its first fault is unchanged, and two follow it. |
| `test_forecast_is_compared_with_the_assignment`, `test_layout.py` | As strict. The first passes a new argument, and the second puts a new module into the lowest layer. |

## Reads of a prestarted set-up

The [second reading](#second-reading-of-the-changes-after-423a9d73) is below.

| Test | Change | Why it is as strict |
|---|---|---|
| `test_file_that_changes_after_an_early_read_is_reported` | Replaced by `tests/unit/worker/test_early_reads.py` | The edits now come from outside the traced process. Its expected failure passes. A file that the set-up has read and written now counts if it changes afterwards. |

## Intervals from the first failure on

The [second reading](#second-reading-of-the-changes-after-423a9d73) is below.

| Test | Change | Why it is as strict |
|---|---|---|
| `test_interval_follows_a_burst_of_failures_and_recovers` | Two expected intervals are shorter, and three cases are new | The estimator has changed on purpose. The values are still exact, and one case still returns to the configured rate. |

## Other platforms

The [second reading](#second-reading-of-the-changes-after-423a9d73) is below.

| Test | Change | Why it is as strict |
|---|---|---|
| `test_memory_for_a_milestone_does_not_grow_with_its_parts` | Its objects have sizes of 2,000 bytes instead of 100 | The bound is the same. On Python 3.15 the sizes left the cache of small integers between its two samples. |
| `test_stored_library_job_resumes_to_the_expected_bits`, for `e1dbadc` | `--allow-change dependencies` | That job stores the version of every loaded library, and the platforms have other versions of PyTorch. The bits are still compared. |
| `test_pairs_of_ranks_still_share_a_generator` (expected failure) | Replaced by `test_generator_that_pairs_of_ranks_share_needs_a_function` | It requires the refusal, and then makes the same comparison with the remedy. |
| `test_function_for_an_object_keeps_the_attributes_outside_its_state_dict` (expected failure) | Replaced by `test_object_attributes.py` | The attribute is restored exactly, or refused by name. |

## Backups of original disks

The [second reading](#second-reading-of-the-changes-after-423a9d73) is below. The first four are in `tests/simulation/test_copied_disk_scenarios.py`.

| Test | Change | Why it is as strict |
|---|---|---|
| `test_own_disks_that_start_after_the_election_of_a_copy_keep_their_files` | The files may be in the disk's backup, and the disks are no longer ignored. | All three disks must keep their files in every case, also after a restart of the coordinators. One case allowed a loss. |
| `test_one_own_disk_refuses_a_copy_that_holds_its_whole_checkpoint` | Replaced by `test_one_own_disk_beside_those_of_a_copy_keeps_its_files` | It was an expected failure. The record and the manifests are compared too. |
| `test_two_old_images_of_an_earlier_launch_are_ignored_and_join_once_empty` | Renamed. Once the job runs, the images join with a backup, and are not emptied. | The refusal at the election, the repair and the result are still checked. |
| `test_new_leader_does_not_record_an_ended_process_in_place_of_its_successor` | Its precondition also looks among the excluded nodes. | The stale report still exists, and the final assertions are the same. |
| `test_record_and_tables_stay_bounded_while_machines_are_replaced`, in `test_churn_scenarios.py` | It lowers the new limit on the process ids of former nodes, like the other limits. | The new list must stay bounded too. |
| The follower's test in `tests/unit/reader/test_changed_source.py` | It replaces `follow_views` in `reader.output`, to which the loop over commits has moved. | The views and the assertions are the same. |
| `test_closed_receiver_stops_only_its_own_streams` | A closed holder of parity stops one stream, not two | It is stricter. Parity streams now advance separately, and a new test covers the limit of their lead. |
| `test_sender_ahead_of_its_schedule_pauses_in_its_guard` | Deleted | A sender now uses its guard with a small window, which `test_sender_in_its_guard_keeps_few_chunks_in_transit` checks. |

## Second reading of the changes after `423a9d73`

A model that wrote none of them has read the four sections above, and each change of an existing test up to `f6807884`.
No test file was deleted. Files that only gained tests or follow a renamed interface are not listed.

| Test | Verdict |
|---|---|
| `test_stored_library_job_resumes_to_the_expected_bits` | Tightened. It allowed `dependencies` on every platform, so a needless refusal of a format 5 job would have passed. It now does so only if a stored library's installed version differs. |
| `test_memory_for_a_milestone_does_not_grow_with_its_parts` | Strict: the bound and the count of parts are the same. |
| `test_spool_frees_unused_segments_and_detects_damage` | Strict: the descriptor must name the spool's file before, and not afterwards. |
| `test_commands_on_one_host_share_a_domain` | Strict. Two loopback addresses now count as two domains on purpose, and the refusal uses other addresses. |
| `test_early_reads.py` | Strict: it has the three old cases that remain valid, and the former expected failure. |
| `test_interval_follows_a_burst_of_failures_and_recovers` | Strict: exact values, of which two now count the configured gap as one observation. |
| The two former expected failures of resizes | Strict: exact, or refused by name, and the remedy is compared. |
| `test_own_disks_that_start_after_the_election_of_a_copy_keep_their_files`, `test_one_own_disk_beside_those_of_a_copy_keeps_its_files` | Strict for the data. The status message about ignored disks is obsolete, and a failed backup's message has its own test. |
| `test_two_old_images_of_an_earlier_launch_are_ignored_until_the_job_runs`, `test_new_leader_does_not_record_an_ended_process_in_place_of_its_successor`, the churn test, the follower's test | Strict |
| `test_closed_receiver_stops_only_its_own_stream` | Strict: four streams must finish in both cases. |
| `test_sender_ahead_of_its_schedule_pauses_in_its_guard` | Obsolete |
| The audit's planted bug `corrupt_local_set_committed`, and its probes of gated uploads | Strict: the comparison of the seal is still disabled, and the probes follow moved code. |
| The simulator's checker | Strict. The new fields of a write-back are left out of its comparison, and adoptions have their own invariants. `buffer` does not apply to a machine that has used the new mode with one buffer. |

Four new tests of the Lightning and Trainer adapters have launches of 24 to 33 s. With four client histories on the same five cores,
three exceeded the harness's timeout of 90 s while they still made progress. Their launches now have 240 s. No assertion has changed.

## The coverage check of the disk snapshots' random faults

`test_job_keeps_every_promise_under_random_faults_of_memory_and_disks[37000000]` failed once another change had shifted the simulator's draws:
none of its 8 schedules loaded a snapshot file. No promise was violated. Of that range's first 40 seeds, 6 load one. The test keeps its 8 seeds and its
assertion, and runs the following seeds until one loads a file.

## Two failures of the full suite

| Test | Failure | Change |
|---|---|---|
| `test_write_during_the_copy_aborts_the_attempt_and_changes_no_result` | Its job waited before its first step until the worker had mapped both buffers. To bound its memory, a worker now maps the second after its first commit. | The job requests that mapping itself. The assertions are unchanged. |
| `test_only_the_relay_connects_and_the_job_survives_its_pause_and_death` | Its helper read the command line of a launcher's child that had exited. | The helper omits such children, and the test waits for a live relay. |

A model that wrote none of them has read this section, the previous one, and each other change under `tests` from `f6807884` to `55ae1387`. Each is as strict:
the seeds and assertions remain, and `test_standby_returns_twice_after_the_snapshots_have_moved_to_the_disk` follows an intended change with an exact count.
The first test of the table no longer shows that a worker maps its second buffer by itself, which affects only the length of a pause.

## Stored runs and known issues for 0.5.0

| Test | Change |
|---|---|
| `test_stored_racks_finish_with_their_pin_in_the_files_of_every_node` | It also runs for formats 5 and 6, where it reads the stored pin from the catalog. The case of 0.4.0 has the same assertions. |
| `test_machine_with_another_version_of_a_library_is_named_at_the_launch` | It has a second case, which is expected to fail. |
| `tests/known_bugs` | Its expected failures are strict. |
| `test_noise_interoperation.py` | Its prologue has protocol version 8. |

## Reports as updates, and fewer ticks

| Test | Change | Why it is as strict |
|---|---|---|
| Two tests of whole reports in `test_relay_scenarios.py`; `test_invalid_frames.py` | They use `WholeReport` and `ReportUpdate`. | They assert the same: no idle process sends a field, and a change omits the environment and the upload. |
| `test_record_and_tables_stay_bounded_while_machines_are_replaced` | Two tables get a limit of 2: the timeline's samples, which had 4, and the uploads' samples, which had 15. | Both are bounded, but filled only after the test's first samples. The permitted growth of 2 is unchanged. |
| `list_durable_hosts` in `adoption_faults.py` | It counts only uploads of the open attempt. | That is what its docstring says. The leader's list of reports now also changes between ticks, so a test saw the committed attempt's uploads while they were being cleared. |
| `test_lost_time_is_right_after_the_loss_of_two_leaders` | Four seeds instead of one. Their mean error has the old limit of one step. One run may be one step too high, or one too low for each failure. | The old limit held by luck: with the previous code, 3 of 16 seeds were 0.30 to 0.58 s too low against a limit of 0.3 s, and now 5 are, by up to 0.64 s. A single run's lower limit is wider. The other assertions hold for every seed. |

## The duration of gated uploads

| Test | Change | Why |
|---|---|---|
| `test_job_that_cannot_gain_is_never_gated` | The free core has its own test, which expects exactly one gated upload. Frequent failures are 20 s apart, not 30 s. | Gating starts at the second checkpoint, and may be partial. At 30 s, a gated upload is predicted to commit sooner than the test's paced one. |
| `test_slow_ranks_get_more_time_only_if_a_recovery_finishes_the_attempt` | `test_upload_is_shorter_if_its_latency_costs_more` replaces it. | It asserted the deleted constants. |
| The test of held commits and a generation's first | It asserts that there is no estimate, not that nothing is gated. | Gating no longer needs a sample. |
| Two tests of the workers' estimate of an upload's delay | Deleted with that code | `test_upload_samples.py` has both for the leader's estimate. |
| The forced gating of the cluster tests, the audit and the simulator | It gives a duration instead of a rate. | The durations equal those of the old rates, and the simulator keeps its timeout. |
| `test_one_straggler_does_not_decide_the_estimate`; the two tests of shorter and longer uploads | The first allows 0.4 s. The others use smaller parts. | The trimmed mean includes the prior. Large parts now reach the limit of 48 s in every case. |
| `test_upload_behind_closed_gates_keeps_its_schedule` | It also runs with a duration. | |

## Small standbys

| Test | Change | Why |
|---|---|---|
| `test_standby_omits_its_rank_if_only_the_code_before_that_read_fits` | With a projected shortage, a set-up that allocates nothing now starts. Two new cases expect none: for 1 GB, and without available memory. | [Such a standby frees nothing](prestart.md#standbys-without-a-rank). |

## Second reading of the changes after `74afbe27`

A model that wrote none of them has read the sections above from "Stored runs and known issues for 0.5.0" on, and each changed or deleted line under `tests`.

| Test | Verdict |
|---|---|
| The framework adapters' launches: 240 s instead of 90 s | Loosened, and tightened again. Four of the tests took 165 to 200 s on overloaded cores, so 90 s measured the load. But a recovery could now stall for three minutes. Such a launch may now be idle for 45 s in total, where 90 s left about 60 s. Nine launches were idle for under 2 s. Slow computation still has 240 s. |
| The client histories' requested checkpoint: 45 s instead of 15 s with throttled uploads | The old limit was below the time that the rate imposes, and the new one was arbitrary. It is now 15 s plus two uploads of the largest part at that rate, which is under 45 s for a small state. |
| `test_lost_time_is_right_after_the_loss_of_two_leaders` | Loosened to three steps, and tightened again. Each run has the old limit of one step, unless the heartbeats of both failovers missed a step. It is then two steps, which applied to 1 of its 16 runs. |
| `test_one_straggler_does_not_decide_the_estimate`; the tests of shorter and longer uploads | Loosened with an intended change. They were new, and the estimator is now a trimmed mean. The comparisons of durations call the model directly, with other inputs. |
| `test_job_that_cannot_gain_is_never_gated` | Weaker on purpose: with failures 30 s apart, 3 of 96 uploads are gated, and with a free core one. Both affect only time. |
| The workers' two tests of an upload's delay | Strict. They had no successors, and `test_upload_samples.py` now has both. |
| The other tests of `test_upload_mode.py`, the forced gating, `test_gated_upload.py` and `test_gating_scenarios.py` | Strict |
| The relay's tests, `test_invalid_frames.py`, `list_durable_hosts` and the churn test's limits | Strict |
| The simulated operator's `_has_old_member` | Strict for safety. It may act in one more case, and still only beyond the redundancy. |
| `test_standby_omits_its_rank_if_only_the_code_before_that_read_fits` | Strict: one value changed on purpose, and two cases keep the old expectation. |
| Lightning's refusals, now one test; `test_log_files.py`; `test_window_pool.py`; the stored racks and runs; the noise prologue | Strict: every old case remains. |

The reader also changed the audit, which nobody else has read. Its `pin` and `rollback` commands now get the probes, and three planted bugs have [another line or schedule](audit.md#after-the-last-changes-for-050).

Six reproductions of bugs that 0.4.0 had fixed no longer run as written. They were compared with these tests by reading:

| Reproduction | Test | Verdict |
|---|---|---|
| A larger batch after `skip_steps` | `test_batch_size_may_grow_beyond_the_skipped_steps_of_a_new_job` | Strict, with one rank |
| An archived token | `test_credential_that_state_dict_omits_is_named_and_not_stored` | Strict |
| Commits after a lost variable | `test_first_checkpoint_and_new_launches_fail_until_the_variables_are_declared`, `test_recovery_after_the_last_checkpoint_is_refused` | Strict |
| A new leader's options | `test_new_leader_uses_the_options_of_the_launch` | Strict, but simulated |
| A validation loader with persistent processes | `test_persistent_processes_are_named_and_others_have_the_plain_draws`, `test_resume_has_the_draws_of_an_uninterrupted_run` | Strict |
| A new base rate under a wrapped optimizer | `test_new_rate_of_a_wrapped_optimizer_is_refused_and_the_advice_works` | Not equal: the change is now refused. The changelog says so. |

## After 0.5.0

These are the existing tests that changed after `2a6fd8bf`, as the models that changed them describe it. This list is not a second reading.
Tests that only lost an expected-failure mark, or follow a signature or a mock, are not listed.

### Notices and repairs

| Test | Change |
|---|---|
| `test_notice_scenarios`: `test_newest_checkpoint_moves_first...` | It became `test_output_and_newest_checkpoint_move_first...`, the plan's order. |
| `test_job_stops_only_once_the_other_machines_can_resume_it` | It became `test_job_stops_or_waits_...`, with each case with and without `stop`, because such a job now waits. |
| `test_stop_names_the_machines_whose_data_cannot_move` | It sends `stop`, and one machine remains instead of two, to which data now moves. |
| `test_request_ends_with_its_launch_in_a_paused_coordinator`, `test_drain_without_spare_capacity_stops_the_job_only_if_forced`, `test_job_resumes_without_the_disks...` | The signalled machines have all agents, so that the job still stops. |
| `test_repair_rewrites_each_object_once...` | It damages an older checkpoint, because damage to the newest now starts a checkpoint, which every rank hears of. The limits are the same. |
| `test_3000_checkpoints...` | The record's bound is 2,502 bytes instead of 2,500. It had 2,499, and a 16th field of the index makes msgpack's map header 2 bytes longer. |
| `test_repair_moves_away_from_a_spare...` | It first ends the spare's witness, because a reported `disk_error` now excludes the spare before its task can stall. |
| The simulator's fencing check | It admits a write of a key that the node's accepted record lists in `open_rewrites`. |
| The simulator's `notice_deadline`, which is new | **Weaker** than its first version: it no longer applies if an ended job keeps fewer than three machines, which is [open](bugs/ending_serving_machines_lowers_parity.md). The warning is still required. Where two machines remain, it allows 25 s instead of 10. |
| The simulator's coordinators | One without a target keeps `accept_bare_majority`, as the real one does. |

### Coordinators, disks and connections

| Test | Change |
|---|---|
| `test_disk_that_was_only_away_for_several_launches_makes_no_backup` | It asserted the old design, and now expects exactly that disk's backup. A new test keeps "no backup" for a disk that missed no checkpoint of a new launch. |
| `test_job_whose_newest_manifest_is_lost_elects_a_leader_for_a_rollback` | It sends the advised rollback before it expects a leader, and runs the job to its end. |
| `test_command_in_another_container_is_refused`, an expected failure | The fix merges the domains instead. `..._has_the_same_kernel_id` and `test_container_scenarios.py` replace it. |
| Five tests of the HMAC handshake in `test_connections.py`, and `test_handshake_messages_do_not_confirm_a_token` | That handshake is gone. They test the Noise handshake, the five in `test_trusted_network.py`. |
| `test_invalid_frames` | Hellos and `CheckFragment` carry the job id. An unauthenticated peer may get 33 bytes instead of 81. |
| The audit's `address_not_checked` and `attributes_not_restored` | They follow the source. Only the first was run again, and was detected. |

### Launches, archives and exports

| Test | Change |
|---|---|
| `run_until_outcome`, and one assertion each in `test_resize_scenarios` and `test_checkpoint_scenarios` | The refusal of an interrupted job is in `outcome.refusal`, with the same texts. |
| `test_refused_launch_after_a_rollback_fills_a_new_archive` | It asserted the bug. In `test_launch_without_a_commit_...`, the refusal writes nothing, and a launch that stops at once fills the archive. |
| `test_changed_settings_are_refused_by_name` | It asserted `failed` after the refusals of a killed job, which was the bug. It expects `interrupted`, with the refusal in the message. |
| The tests of refusals after a kill | They kill the job with no commit in flight, because the refused launch's election could complete that commit. |
| `test_archive_conflicts` | `--from-step` with the same URL exits 2 instead of 1. |
| `test_failed_export_leaves_no_manifest` | It requires the earlier export to be whole. |
| Four interleavings in `test_archive_command` | They run with expired claims, and the same assertions. |
| `test_signaled_overwrite_leaves_no_objects[SIGKILL]` | A second command follows, which never publishes. |
| `test_stored_secrets` | The fingerprint of no arguments ends in `[]`, so the old assertion could never hold. The only occurrence must now be the fingerprint. |
| `test_export_never_deletes_a_file_that_it_writes` | It allows the deletion of the two claim files, which have unique names. |

### State and input

| Test | Change |
|---|---|
| Three cases of `test_change_by_the_loop_is_refused_by_name_before_any_batch_shows_it` | Their values are now restored, which `test_change_by_the_loop_is_restored_before_any_batch_shows_it` compares. |
| `test_refused_checkpoint_resumes_once_its_variable_is_declared` | It changes bytes, which are still refused. |
| `test_changed_schedule_replaces_a_positive_rate`, `test_reordered_layers_keep_their_values` | These expected failures now assert a refusal by name, and its remedy. |
| Five tests of `test_stored_rules`, and three of changed schedules | They pass the option that their new refusal names, with the same assertions. |
| `test_program_that_a_step_has_rewritten...` | Only a generated program may be rewritten. |
| `test_caller_may_hold_a_lock_that_the_read_of_another_loader_waits_for` | It expects the error that replaced the race. |
| `test_whole_environment_may_be_copied` | It compares `RANK`, because a copy of `LOCAL_RANK` is no number. |
| `test_read_ahead` | A comprehension of `step + 1` is refused. |
| `acceptance/jobs.py`, `fault_job.py`, `test_loader` | They pass `prefetch=8`, which was the default for a `GeneratedDataset`. |
| `test_early_reads`, and the late import in `test_compiled_shapes` | The first harness no longer calls `end_setup`. The second runs in a new process. |
| `test_attribute_that_differs_is_refused_unless_it_is_process_local` | Its resize passes `replicated_keys=["model"]`, which a changed attribute now needs. |
| Three tests of mapped files in `test_hidden_progress`, and the trajectory program | They expect or list `<writes>`. |
| The expensive constants of `test_attribute_changes` and `test_library_variables` | They run 4 steps instead of 2, because the advice needs three slow snapshots. |
| The `eos_token` case of `test_unsaved_values` | Its value is short, because an omitted string of 16 characters is now named. |
| The late local of `test_lost_variables`, and the `NameError` of `test_variable_check` | The local is a list or bytes, because a number is now restored. |
| The listed constant and the local of `test_known_issues` | They require the exact result. |
| `tests/programs/comparison.py` | It reads the last declaration in the status, which now also has the failure before a refused launch. |

### The restore during a recovery's commit

| Test | Change |
|---|---|
| `test_paused_agent_blocks_the_commit_only_until_its_deadline` | The job resumes in generation 3 instead of 2, because the abort discards the provisional workers. The deadline and the step are unchanged, and it now checks every generation's start. |
| `worker_model.py` | A provisional worker reports its start to the checker when its wait ends, which is when the job's code gets the state. |

### Known bugs

`tests/known_bugs` runs each script in its own namespaces, and skips it where none can be created. A script with the tag `timing` may pass.
The three earlier scripts are still strict.

`test_sender_in_its_guard_keeps_few_chunks_in_transit` failed once in five loaded runs. It counted a stream that still awaited its first credit as a chunk in
transit, and now counts only streams that have sent one. Its limit is unchanged, and the change had no second reader.
Another unit test failed once on Python 3.14 while `tests/known_bugs` ran beside it. That run was ended before it named the test, which by its position was in
`tests/unit/parts` or `tests/unit/quorum`. The cause is unknown. The two sets of tests now run one after the other.

## Refusals and notices

| Test | Change |
|---|---|
| `test_refused_upgrade_keeps_the_earlier_files` | Replaced by `test_refused_upgrade_leaves_the_earlier_files`, which requires the files in place instead of in `before-upgrade`. A new test requires that backup of `node` commands. |
| The script `refused_upgrade_converts_run` | It holds, and is replaced by those tests. |
| `test_ending_three_of_five_serving_machines_keeps_the_voters_and_the_parity[0.0]` | **Weaker.** It signalled three of five machines at once, and required that nothing move. That is also a reclaim, which the manual promises to survive. Each signal now follows the previous exit, with the leader at four positions. A new test requires full redundancy if the last two follow within 15 s. |
| The simulator's `notice_deadline` and `notice_exit` | Stricter: see [the second reading](notice-simulation.md#a-second-reading-of-the-checker). |

## Wrong results and new refusals

| Test | Change |
|---|---|
| `test_step_may_add_a_shard_to_older_files` | This expected failure now asserts a refusal by name, and its remedy. It is skipped without fanotify. |
| `simulate_process_restart` | It also forgets which files the process has written, as a new process does. |
| `test_row_that_an_inline_deletion_vector_deletes_is_not_read` | This expected failure now requires the refusal, for three forms of the log. |
| `test_changed_function_at_a_positive_rate_is_refused` | The sequential cases resume one step later. At the earlier step both functions gave the same rate, which is now accepted. |

## The steps' tail

These follow the simpler planner of [step-tail.md](step-tail.md).

| Test in `test_move_gains.py` | Change |
|---|---|
| `test_expected_maximum_matches_sampling` | Deleted with its module |
| `test_estimated_gain_matches_later_steps` | No gain is estimated among ordinary machines. `test_estimated_gain_is_a_lower_bound_of_later_steps` checks the estimate for a slow one. |
| `test_short_job_gains_more_than_its_moves_cost` | Reversed on purpose: a job of 420 steps among ordinary machines must not move |
| `test_rank_leaves_a_slow_machine_at_the_first_measurement` | Weaker on purpose for a machine that is 1.5 times slower: it may keep its rank for 200 steps, not 10. Unchanged for one that is twice as slow. |
| The tests of noise and of a held commit's cost | They run 4,000 steps instead of 420, because the shorter job would no longer move in any case |
| `test_long_job_does_not_keep_returning_to_slow_machines` | Stricter: one batch instead of up to three |

## Fragment repairs

`test_3000_checkpoints_keep_record_fragments_and_coordinator_memory_bounded` allows 2,523 bytes instead of 2,501, because each of the record's objects has one more byte, `replaced_count`.
The simulator's `Links` looks up a link's transfers in an index, with the same sums. Its storage nodes get the key that fences a write as an argument.

### The suite's isolation

| Test | Change |
|---|---|
| `test_slow_disk`, `test_pause_beyond_the_failure_timeout_is_no_slow_disk`, `test_fragment_is_redirected_or_the_code_is_narrowed` | They store fragments in `/dev/shm`, because a [busy disk failed them](test-suite.md#tests-that-depended-on-the-machine). Timeouts, sizes and assertions are unchanged. |
| `is_job_module` of the state's unit tests | It no longer accepts the jobs of unrelated tests. |
| `tests/known_bugs` | A script without `timing` runs up to three times, and fails its test only if the bug shows in none. |

## The estimate from arrivals

These follow [arrival-costs.md](arrival-costs.md).

| Test | Change |
|---|---|
| The harness of `test_upload_mode.py`, and the two earlier tests of `test_upload_samples.py` | They build step logs instead of totals. Busy steps come first, and the tolerance is that of a float32. |
| The two tests of jobs that are gated from their second checkpoint, and `test_interval_assumes_the_cost_of_the_preferred_mode` | They expect the first probe at the ninth checkpoint |
| `test_one_straggler_does_not_decide_the_estimate`, `test_estimate_counts_the_expensive_half_of_the_uploads`, `test_repeated_choices_do_not_raise_the_weight_of_one_sample` | One more commit, because a delay is known one commit later. Their limits are unchanged. |
| `test_churn_scenarios.py`, and the simulator's `RandomUploadModes` | The first also shrinks the new limit on latencies. The second also draws weights before a snapshot. |

## The commit's tail

These follow [commit-tail.md](commit-tail.md).

| Test | Change |
|---|---|
| The audit's probe of `_verify_batch` | Its ignored parameter is now a generation. It logs each real read, which for an awaited upload is the one on arrival. |

## Missing gradients

This follows [resize_refuses_unread_gradients](bugs/resize_refuses_unread_gradients.md).

| Test | Change |
|---|---|
| The case `catch_error` of `test_use_of_a_missing_gradient_is_refused` | It catches the error of an optimizer's step. An addition that the step then clears affects no result, and is now accepted. |

Another model, which had not changed it, found the old case obsolete and its replacement as strict: only `refused_key` can refuse it, and the old sequence must now give the exact gradient.
The change itself [dropped an addition after `zero_`](bugs/addition_after_zero_is_dropped.md), which no case covered. **Tightened** with two cases.

## A second reading of the changes since `1428026`

A model that wrote none of them read every changed or deleted test, which covers the sections from "The restore during a recovery's commit" to here.

| Test | Verdict |
|---|---|
| `test_ending_three_of_five_serving_machines_keeps_the_voters_and_the_parity[0.0]` | Obsolete in part. The leader sees the same events as in `test_served_job_moves_to_two_machines`, so the parity must fall to 1. **Tightened:** nothing ran the old trigger with disks that stay. `test_ending_three_of_five_serving_machines_together_lowers_the_parity_until_they_return` does, and requires a redundancy of 1, and of 2 once they serve again. |
| The script `refused_upgrade_converts_run` | **Tightened:** it also checked the earlier release's archive, which its replacements did not. `test_refused_upgrade_leaves_the_earlier_archive` requires the same bytes. |
| `test_refused_upgrade_leaves_the_earlier_files`, `describe_job` | Strict: they compare more files |
| `test_rank_of_a_short_job_leaves_a_slow_machine[1.5]` | The limit of 10 steps is obsolete, because a move now waits until the loss has paid for it. **Tightened** from 200 steps to 115, the step of the move in this deterministic replay. |
| The other tests of `test_move_gains.py` | The expected maximum and the short job's gain are obsolete. The estimate is still bounded on both sides, and the longer jobs are stricter. |
| `test_paused_agent_blocks_the_commit_only_until_its_deadline`, `worker_model.py` | Strict: the deadline and the step are the same, and every start that reaches the job's code is checked |
| `notice_deadline`, `notice_exit` | Strict: every allowance and exemption is the same or smaller |
| `test_3000_checkpoints_keep_record_fragments_and_coordinator_memory_bounded` | Strict: 22 more bytes cannot hide a growth over 3,000 checkpoints |
| The three upload tests in `/dev/shm` | Strict: each injects its own fault, and none asserts anything of the real disk |
| Three runs of a script in `tests/known_bugs` | It hides no bug. A fixed one still fails its test. |
| `test_upload_mode.py`, `test_upload_samples.py` | Strict, apart from the two intended changes: the probe at the ninth checkpoint, and no estimate before the second commit |
| The added shard, the deletion vector | Strict: two expected failures now require a refusal. The first is skipped without fanotify. |
| The changed schedule | The refusal at an equal rate is obsolete, and a new test requires the exact result there. The cases `ticket` and `url` of the omitted credentials were moved, and are back unchanged. |
| The case `catch_error` of `test_use_of_a_missing_gradient_is_refused` | Strict: a caught error still ends in the refusal |
| The audit's probe, `is_job_module`, `Links`, `test_churn_scenarios.py` | Strict: no assertion has changed |
| Not listed above: `test_second_wave_of_notices_leaves_two_machines_with_a_majority`, `test_displaced_original_supplies_the_fragments_that_its_clone_lacks` | Strict: each has one expected failure less |

## Ending serving machines, on real processes

Another model, which had not changed it, read `test_ending_three_of_five_serving_machines_keeps_the_voters_and_the_parity[0.0]`, and ended real serving commands.

| Question | Verdict |
|---|---|
| Is the replacement as strict as it can be? | Yes, with the test that signals three together. No set of voters serves both a reclaim of those three and the loss of any two machines. |
| Does an ordinary end lower the safety? | Not with five machines that are ended one by one or in pairs. Three that are ended together, over 15 s before the rest, leave a parity of 1, which is a [known issue](../docs/known-issues.md). |
| Do its neighbours hold? | No: `test_ending_seven_serving_machines_one_by_one_keeps_five_voters` [hid a bug](bugs/serial_shutdown_confines_served_job.md). **Tightened:** it also runs six machines, and a gap of 1 s. |

## Serving machines in pairs

`test_ending_serving_machines_in_pairs_keeps_five_voters` also runs nine machines, and ends pairs until two or three remain. For six and seven machines, its steps are unchanged. Only six is still an expected failure.

## Small values in a step's locals, and comprehensions

| Test | Change | Why it is as strict |
|---|---|---|
| `test_late_local_fails_a_further_trial_which_is_repeated_after_the_remedy` | The local is `["2"]` instead of `[2]`. | A list of numbers now resumes exactly. One of text still needs the trial, and the assertions are unchanged. |
| `test_steps_that_a_comprehension_with_a_call_collects_are_refused`, an expected failure | Replaced by `test_comprehension_whose_result_is_used_is_recognized` and a run on real processes | The refusal has its own message and remedy, so it is not the result of `stop_tracing`. |
| `test_use_of_a_missing_gradient_is_refused` | Its two cases of `zero_().add_()` moved to `test_reference_to_a_gradient_stays_valid_after_it_is_zeroed`. | They are now exact, and that test asserts the values. |
| `test_packages_import_only_from_earlier_layers` | `exchange` is one layer below `state`. | Imports still point one way. |
| The audit's `check_trial_once` | It allows one further trial after a manifest without digests. | Such a resume now requests one. Any other repetition is still a violation. |

Another model, which had not changed them, compared these tests with their earlier forms.

| Test | Verdict |
|---|---|
| The late local | Strict: the steps, options and assertions are the same, and `tests/unit/state/test_step_values.py` requires the exact result for a list of numbers. |
| The comprehension with a call | **Tightened:** no test required the refusal of the old case, `[str(step) for step in steps]`, but only that its bytecode is recognized. `test_comprehension_that_converts_the_steps_is_refused` runs it. |
| The two cases of `zero_().add_()` | Strict: both forms of the reference are run, and the values are asserted. |
| The layers | Strict enough: `state` may now import `exchange`, which only `step_values.py` does. No other pair has changed by this move, because the later layers keep their order. |
| `check_trial_once` | **Tightened:** any manifest without digests excused a trial, even if no generation had resumed from it. It now requires that resume. |

That reader also changed `test_only_an_upload_makes_the_job_skip_a_scheduled_checkpoint`. It took a local snapshot one step before the checkpoint, which the ranks
[no longer do](bugs/local_snapshot_stalls_next_checkpoint.md). It takes it two steps before, and its timeouts and results are unchanged.

## Datasets

- `test_fingerprint_equals_that_of_release_0_2_0` runs under version 5 of the input rules, because version 6 omits the headers of tar files. Its digests are unchanged.
- `test_read_of_a_shared_dataset_may_exceed_the_lock_timeout` required a refusal, and now requires the right records. Its read waits ten times the timeout.
- `test_slow_read_that_waits_for_its_own_thread_has_no_timeout` waits for a real pool without a timeout. Its earlier form, a wait with a timeout, is the test above.
- `test_job_may_write_a_file_again_within_the_timestamp_resolution`, an expected failure, gave every file one constant timestamp, which no file system does. It now rounds them down to whole seconds, and writes three times.

## A slow leader

| Test | Change |
|---|---|
| `test_signalled_launcher_hears_the_leader_through_its_relay` | It required direct polls beside the relay's status. `test_signalled_launcher_polls_the_coordinators_only_without_a_relayed_status` forbids them, and keeps its assertions. |
| The simulator's `SignalledCommand` | Like the launcher, it sends no direct request while the relay has a status. |
| `test_lease_renewal.py`, `test_polled_status.py`, `test_repeated_commands.py` | Their stubs follow the new interfaces. No assertion has changed. |
| `test_every_port_refuses_unauthenticated_and_malformed_frames` | It damaged a frame by setting its last byte to 0, which that byte now is. It flips a bit instead. |

Another model, which had not changed them, read these tests, and those of the watchdog, the hung directory and Slurm's batch host.

| Test | Verdict |
|---|---|
| `test_signalled_launcher_...` | It lost one case: it passed without the poller's call of `choose_status`. **Restored** as `test_status_that_the_relay_gets_during_a_poll_replaces_that_of_a_standby`. |
| `SignalledCommand` | As strict. It matches the launcher, and the planted bug `ignored_relay_status` is still found. |
| The stubs, and the damaged frame | As strict. A flipped bit damages a frame whatever its content. |
| The watchdog | As strict for the product. It covers both helpers, and the time limit is that of its neighbours. |
| The hung directory, and Slurm's batch host | Only their marks as expected failures were removed. |

## Two files for a claim

A test of `tests/unit/tools/test_weights_export.py` requires that two exports delete only their claims. Each claim now has two files, so it expects four names.
Another model read it: every deleted name must still be a claim's.

## The launcher's watchdog

`test_helpers_end_if_their_launcher_and_agent_are_killed_together` was an expected failure that gave one helper 1 s to be reaped. Only the init process can reap it, and may take longer.
Like its neighbours, it now requires both helpers to have exited within 30 s.

## Readers, former names and narrower groups

| Test | Change |
|---|---|
| `test_only_a_read_that_started_before_the_end_delays_the_exit` | Its separate reads say that they have ended, as the reader now does. The assertion is unchanged. |
| `test_wiped_disk_without_a_target_joins_after_the_record_has_dropped_its_name` | Stricter: the coordinators restart before the machine returns. |
| `test_reader_has_a_lease_before_it_waits_for_the_record` | The lease's request is now followed by its release, which it also requires. |
| `test_groups_divide_the_nodes_whatever_joins_and_leaves` | A group still needs 80% of the width. From 116 nodes, that width is no longer 40. |
| `test_small_fleet_survives_a_rack_that_no_failure_domain_names` | It also runs 160, 200 and 250 machines. |
| `tests/unit/coordinator/test_spare_storage.py` | Each machine has its own address, because nodes with one address now divide one disk. |
| `test_3000_checkpoints_...` | Stricter. The record's size counts `storage_nodes` again, which adds 42 bytes to its bound. The peak may exceed the first sample by the original 80 objects plus the 90 of a compaction, so an early peak is bounded again. Samples just after a compaction were tried, and still varied by 100 objects. |
| `test_job_survives_the_loss_of_as_many_holders_as_it_has_parity` | 128 machines now store 16+8. The other assertions are unchanged. |

## Second reading of the simulator's rows for pairs, readers, former names and groups

Another model, which had changed none of them, compared each with its earlier form.

| Test | Verdict |
|---|---|
| `test_ending_serving_machines_in_pairs_keeps_five_voters` | As strict. Six and seven machines take the same steps. |
| `test_only_a_read_that_started_before_the_end_delays_the_exit` | Weaker: its 15 s no longer outlasted a lease, so it passed without any renewal after the end, and no late read lacked a release. **Restored** by two cases of 42 s. |
| `test_reader_has_a_lease_before_it_waits_for_the_record` | Stricter |
| `test_wiped_disk_without_a_target_joins_after_the_record_has_dropped_its_name` | Stricter. Only the record can now supply the name. |
| `test_groups_divide_the_nodes_whatever_joins_and_leaves` | Weaker: nothing required 32 nodes in the groups of over 115 machines with named racks. **Restored** by a second case. |
| `test_small_fleet_survives_a_rack_that_no_failure_domain_names` | Stricter |
| `test_job_survives_the_loss_of_as_many_holders_as_it_has_parity` | Weaker: it no longer lost eight holders of 32+8. **Restored** with `--data-fragments 32`, which [showed a bug](bugs/narrow_groups_override_data_fragments.md). |
| `test_spare_storage.py` | As strict. It always meant separate disks, and no assertion has changed. |
| `test_3000_checkpoints_...` | Stricter. It keeps every assertion, adds one, and the 42 bytes are those of `storage_nodes`. |

## Children in an agent's used memory

`test_peak_counts_the_pages_that_forked_children_share_once` measured the children as the peak's excess over the used bytes, which now include them.
`test_peak_and_use_count_the_pages_that_forked_children_share_once` requires that excess after their exit, with the same tolerance, and also the growth of both figures while they run.
Another model read it: it is stricter.

## A local snapshot before a scheduled checkpoint

`test_only_an_upload_makes_the_job_skip_a_scheduled_checkpoint` took its snapshot one step before the checkpoint, where no local one is taken any more.
It takes it a step earlier. Another model read it: the wait and the skipped checkpoint have the same assertions.

## The second reading of the datasets' and adapters' tests

Another model, which had not changed them, read the rows under [Datasets](#datasets) and the other changes to the tests of the input and the adapters.

| Test | Verdict |
|---|---|
| `test_fingerprint_equals_that_of_release_0_2_0` | Weaker: no digest was pinned for a new job. **Tightened:** only its tar cases use version 5, and `test_fingerprint_of_a_tar_file_is_that_of_rules_version_6` pins the new ones. |
| `test_read_of_a_shared_dataset_may_exceed_the_lock_timeout` | Right, because a wait with a timeout is no deadlock. But no test then required the refusal of a wait on a condition. **Added:** `test_read_that_awaits_an_event_of_the_other_loader_is_refused`. |
| `test_slow_read_that_waits_for_its_own_thread_has_no_timeout` | As strict, with the test above. It is now the bug's own trigger. |
| `test_job_may_write_a_file_again_within_the_timestamp_resolution` | Sound. No wait can change a constant timestamp, and whole seconds still give equal ones without the fix. |
| `test_steps_may_add_and_remove_submodules`, and the job `lightning_early_stop.py` | Stricter: each has a harder model and compares one more result. |
| `test_step_gets_a_copy_of_an_object_only_if_it_compares_by_value` | Replaced by its opposite, because [that fix was undone](bugs/transform_mutates_dataset_rows.md). |

## A second reading of the tests of repairs, uploads and storage

A model that wrote none of these changes read them.

| Test | Verdict |
|---|---|
| `test_repair_task_learns_the_address_of_a_holder_that_returns` | As strict. `tasks` is now a copy, so the test polls it. It holds the same task, and both assertions are unchanged. No other test keeps that view. |
| `test_fragment_store.py`, `test_upload_pacing.py`, `test_awaited_upload.py`, `test_fragment_repair_scenarios.py`, `test_admission.py`, `test_prestart.py` | As strict. They only gained tests or follow a moved name. |
| The expected failures of accepted losses, new jobs and copies of a running job | As strict. Only their marks were removed. |
| `test_short_repair_keeps_its_agent_if_all_links_are_slow` | New, and weaker than its name: the leader sees the simulated object's few bytes, and not the 5 MB on the links. `test_slow_rewrites.py` now covers real sizes. |

## Records that compare by value

The test of their copy went with that fix, which was undone. `test_step_gets_the_original_object_although_it_compares_by_value` pins the earlier behaviour.
Another model read it: no test of the last landing has changed, and the expected failure for such records remains.

## Second reading of the lost variable and the stored Trainer job

A model that wrote neither change has read both.

| Change | Verdict |
|---|---|
| The audit's `lose_variable` accepts a failed job in place of its requested checkpoint | The old fault was wrong: a scheduled commit ends the job too, and no request can then succeed. The new one was looser, because any failure counted, and with `--keep-serving` no refused launch follows that would name the cause. **Tightened:** the status must name the variable. Seed 910,000 passes. |
| `test_stored_job_resumes_to_the_same_bits` skips the Trainer with a `transformers` that the adapter refuses | Strict: no such job can run there, and with a supported version every case runs. **Tightened:** it also skipped supported versions with a fourth part, such as 5.27.0.post1. |

That model [changed three tests](flaky-tests.md) itself:

| Test | Change |
|---|---|
| The audit's `read_archive` | It names the step whose output it reads, as `export` does. The check is unchanged. |
| `test_slow_holder_is_read_only_if_no_other_has_a_fragment` | A clock for each thread replaces the sleeps. It asserts the exact fragments that are opened. |
| `FragmentCluster` | Its servers run no periodic checks, which no test awaited, and close their gates. |

Another model has since read them:

| Test | Verdict |
|---|---|
| The audit's `read_archive` | As strict. It now accepts only a rollback or a continuation that keeps the step it reads. The checker still compares that step's state and output, and a rollback below it still fails the read. |
| `test_slow_holder_is_read_only_if_no_other_has_a_fragment` | Stricter, and it fails if no read counts as slow. But both versions passed without the limit that a completed read sets. **Tightened:** the slow read waits for its peer, and the test now fails without that limit. |
| `FragmentCluster` | As strict. No user awaits a periodic check or uses a server's gate after it. `test_scrub_finds_damage_that_nobody_reads` runs the scrub's thread in a real node. |

That model changed two tests of `test_whole_termination.py`. [One message became two](bugs/late_launcher_denies_checkpoint.md), so they now forbid both.
A third model read them and the tightened test above. Both messages contain the forbidden words, and no assertion is lost.

## A moved constant

`test_sigterm_ends_the_command_while_the_store_hangs` sets `CLEANUP_TIMEOUT_SECONDS` in `cli/termination.py`, to the same value.
Another model read it: the test is otherwise unchanged.

## The remedy for a reduction over a listed wrapper

The expected failure `test_reduction_of_a_listed_wrapper_must_be_listed` guessed the order of the names in the remedy. It now requires the whole list.
Another model read it: it is stricter.

## The wait for a displaced original

The setup `displace_original` lets a launch fail for lost fragments within three failure timeouts. That launch now [waits for 600 s](bugs/clone_displaces_original.md), which left two fragments of cancelled repairs on the clone.
`test_job_fails_and_deletes_nothing_if_neither_disk_has_the_fragments` took their collection for a deletion. The setup now sets that timeout to 0 for its own launch, so every test starts from the same disks as before. No assertion has changed.
Another model read it: the tests are as strict. In each of the setup's three variants, the record's version and step and each disk's fragment ids were equal before and after the change.
The timeout is restored before the tested launch.

## The votes of silent serving machines

With [the fix that was undone](bugs/served_power_off_loses_quorum.md) went the two tests that required a lost vote. `test_lost_machines_of_a_served_job_lose_their_votes_while_five_voters_remain` is an expected failure again, as before `db77fb87`.
The test of exits without a notice now also covers a power loss.

## Indirect libraries in a recovery

`test_recovery_does_not_compare_the_dependencies_of_libraries` required [a wrong result](bugs/recovery_accepts_other_dependency.md). One test now requires the error,
and another the earlier result with `--allow-change dependencies`.

## Copies, rollbacks and refused upgrades

| Test | Change |
|---|---|
| `test_copy_of_a_run_directory_cannot_extend_the_archive_of_the_original` | It hides the original during the copy's first launches, which would now be [refused](bugs/copy_takes_running_archive.md) before they reach the archive. Its assertions are unchanged. |
| `test_rollback_ends_at_its_timeout_if_the_archive_hangs` | It expects exit code 75 instead of 0. |
| The two expected failures of `test_refused_upgrade.py` | For 0.5.0 they are replaced by tests that require format 6 and equal files, apart from the votes, which every election writes. They remain for 0.3.0 and 0.4.0. |

## Second reading of the input's tests

A model that wrote none of these changes read them. Each test named below failed when it removed the fix.

| Test | Verdict |
|---|---|
| `test_step_may_write_to_a_file_outside_the_sample` | As strict for a mapping, which the scan does not cover. Its case with files was an expected failure. It now passes `is_last_snapshot` itself, and the test of a recovery covers the short scans, so no test covered the loop's hook. **Added:** `test_launch_accepts_a_write_before_the_last_snapshot`, for a stop and for the loop's end. |
| `test_trial_leaves_no_waiter_in_an_event_of_its_parent` | Stricter. It keeps its assertion, still waits until the waiter has begun, and adds a forked waiter and the trial's result. |
| `test_augmentation_in_loader_processes_is_exact_after_a_kill` | Stricter. `CountingTrainer` adds a collective to each microbatch of its jobs, and their results have one more compared count. No kill, seed or limit has changed. |
| The two successors of `test_recovery_does_not_compare_the_dependencies_of_libraries` | Stricter. The second keeps the old assertion under the option, and the first requires the error without it. |

The fixture `run_trainer` of `test_transformers_refusals.py` only gained `finish`, and every refusal is still required.
That model then changed the job of `test_job_continues_after_a_stop_inside_an_update`: its step now [changes its batch](bugs/continued_update_has_changed_batches.md), and one more launch [starts from its archive](bugs/stored_update_needs_archive_trust.md). The earlier assertions remain.

In `test_use_of_an_unsaved_attribute_names_it`, `zlib.crc32` replaced `torch.tanh`, which is [now saved by name](bugs/added_library_submodules_cannot_resume.md). Both are builtin functions, the row still calls the value, and the assertions are unchanged.

## Second reading of copies, rollbacks and refused upgrades

Another model read these, and ran the earlier version of the last one.

| Test | Verdict |
|---|---|
| `test_copy_of_a_run_directory_cannot_extend_the_archive_of_the_original` | As strict. Its launches and assertions are unchanged, and its last launch still reaches the archive's own refusal. |
| `test_rollback_ends_at_its_timeout_if_the_archive_hangs` | As strict: one exact exit code and both messages. |
| `test_archive_that_was_unreachable_at_a_rollback_shows_it` | As strict. The test before it checks the exit code that it now ignores. |
| The replacements in `test_refused_upgrade.py` | Weaker: they compared nothing of a vote. They now compare its job, catalog, checkpoints and output. Its ballot must differ. |
| `test_machines_show_their_setup_in_the_archive` | Weaker, and not recorded: its job finished instead of getting SIGTERM. The earlier version passes, but its exit without agents takes 65 s, as in 0.5.0. A second case now sends SIGTERM in the first step. |

That model [undid the expiry without clocks](bugs/last_copy_waits_after_crash.md). So `test_copy_does_not_take_the_archive_of_a_job_with_a_skewed_clock` is an expected failure again, and
`test_resume_does_not_wait_for_the_old_heartbeat_of_a_crashed_launch` replaces `test_resume_replaces_the_heartbeat_of_a_crashed_launch`. It also requires the replaced file, and forbids any wait.

The expected failure of `test_module_in_reshard_may_have_a_new_parameter` required an exact resize. `test_new_parameter_is_refused_if_the_optimizer_would_get_another` requires [a refusal](bugs/reshard_loses_rebound_parameters.md) instead, and the exact case remains.

## Second reading of the interrupted update and the replay of moves

A model that wrote neither change read them.

| Test | Verdict |
|---|---|
| `test_job_continues_after_a_stop_inside_an_update` | Stricter. Its stop, seed and comparison of weights are unchanged. It failed without the clone, without the sharing of cloned tensors, without `zero_grad`, and with a stored `BatchEncoding`. The launch from the archive may read the earlier `result` file, so it proves only exit code 0, which that bug changes. |
| `tests/unit/coordinator/move_replay.py` | As strict. Its stand-in for the registry only gained empty `storage` and `witnesses`, so no spare is excluded. No trace, seed or limit has changed. |

That model moved the setup of `test_advised_rollback_resumes_to_the_same_output`, and of the test of a shadowing dependency, into functions. Their options and assertions are unchanged.

## A rollback without its archive

`roll_back_without_archive` renamed the archive, which now [counts as a deletion](bugs/rollback_fails_without_archive.md). It also leaves an empty directory, as an absent mount does. Its two tests keep their assertions.

The audit's `resume_from_scheduled_archive` imported a step that a rollback had discarded, which is [refused by design](bugs/import_resumes_discarded_history.md). It now passes `--from-step` if its own history has such a rollback.
So any other refusal still fails the seed. No seed, limit or random draw has changed.

## Second reading of votes, heartbeats and set-ups

A model that wrote none of `ba4275f0`, `93e64776` and `908d15d1` read them.

| Test | Verdict |
|---|---|
| `read_data_files` of `test_refused_upgrade.py` | Stricter. It compares the same files, and four fields of each vote. |
| `test_machines_show_their_setup_in_the_archive` | Stricter than its parent, whose case is unchanged. Still weaker than its first version: the new case releases the step after SIGTERM, so the launch may be accepted, and `--stop-at-step` gives 75 too. It does not prove the deletion by machines that end unaccepted. |
| `test_resume_does_not_wait_for_the_old_heartbeat_of_a_crashed_launch` | Stricter for the wait. It fails with the earlier source, and without its last `write_heartbeat`. It no longer uses `HeartbeatWriter`, which has its own test. |
| `test_copy_does_not_take_the_archive_of_a_job_with_a_skewed_clock` | Its body is unchanged. It is a strict expected failure, with a row in the known issues. |
| `test_serving_machines_that_end_without_a_notice_keep_their_votes` | Stricter. Its two earlier cases are unchanged, and both new ones fail with the earlier source. |
| `test_lost_machines_of_a_served_job_lose_their_votes_while_five_voters_remain` | Its body is unchanged, and it is the same strict expected failure as before `db77fb87`. |
| The two deleted tests of lost votes | Rightly deleted. One required the undone behavior, and the other was a second expected failure of the same limit. |

## Second reading of the last fixes to the state and to resizes

A model that wrote none of these changes read them.

| Test | Verdict |
|---|---|
| `test_use_of_an_unsaved_attribute_names_it` | As strict. `zlib.crc32` is an unsaved builtin function, and its call must raise the same error. |
| `test_module_in_reshard_may_have_a_new_parameter`, and the refusal that replaced its expected failure | Weaker in one respect: the step replaced the whole layer, so no case replaced only a parameter. **Added:** `keeps_layer` runs every case both ways. The refusal still excludes the wrong result. |
| `test_optimizer_in_an_attribute_of_a_module_in_reshard_is_named` | As strict. It matches the new wording, with the same path. |
| `test_dependency_that_shadows_an_installed_one_is_compared_only_at_its_import` | As strict. Its three files only moved into a function. |

The fixes of held submodules and of the `while` loop only added tests.
That model then made `test_snapshot_reads_the_state_twice_however_many_modules_attach_one` require [one call](bugs/changed_submodule_blocks_collective.md) of `state_dict` instead of two. It still allows only one further walk of the state.

## Second reading of the fix of a blocked collective

A model that wrote none of `21fab796`, `53935066`, `e1d1a3f3` and `d949f0ea` read their changes to `test_attached_modules.py` and `test_module_values.py`.

| Test | Verdict |
|---|---|
| `test_snapshot_reads_the_state_twice_however_many_modules_attach_one` | Stricter. It allows one call of `state_dict` instead of two, and counts the one further walk through `Target`. |
| `test_module_in_reshard_may_have_a_new_parameter` and `test_new_parameter_is_refused_if_the_optimizer_would_get_another` | Stricter. `keeps_layer=False` is each earlier case with the same assertions, and `True` restores the replacement of only a parameter. |
| `test_optimizer_in_an_attribute_of_a_module_in_reshard_is_named` | As strict. Only the message's wording changed. |

The other changes only add tests. The test that `f61c3c21` changed is as before since `48bd2191`.

That model also read the changes of `9590ec9c` and `cef10756`, without running them.

| Test | Verdict |
|---|---|
| `roll_back_without_archive` | As strict for an absent mount, with the same assertions. The earlier case, a missing directory whose parent has entries, now exits 0 by design, and has its own test. |
| The audit's `resume_from_scheduled_archive` | As strict for each import that no recorded rollback has discarded, and no random draw has changed. A discarded step continues in a new archive, and the audit does not check that its import is refused without `--from-step`. |

## The referrer's `--join`

`test_first_hosts_are_replaced_in_turn_and_their_empty_replacements_join` [could restart a machine with only itself in `--join`](bugs/test_moving_coordinators_lists_referrer.md).
In that case it now names another coordinator's machine. Every other run is as before, and no assertion, limit or workload has changed.

## Two intermittent tests of SIGTERM

Both [failed on a correct product](bugs/sigterm_tests_fail_under_load.md). Their workloads and faults are unchanged.

| Test | Before | Now |
|---|---|---|
| `test_sigterm_ends_a_launcher_whose_directory_hangs` | Any exit within 10 s of SIGTERM, which included the job's last commits | The 10 s count only the time in which all of the job's threads are idle, and the harness's 90 s limit the total. It also requires exit code 75, a checkpoint of the last step and the expected output. |
| `test_machines_show_their_setup_in_the_archive[True]` | Released the step after three status lines with `SIGTERM` | Releases it once each machine has printed such a line or has exited. The assertions are unchanged. |

## Unit tests on a slow host

None of these had failed in CI. A model found them by reading, and forced the first two failures. No fault test has changed.

| Test | What was wrong | Change |
|---|---|---|
| `test_client_waits_for_a_leader_within_the_failure_timeout[True]` | It failed if the standby's reply took 0.3 s. | The client's timeout is 2 s instead of 0.25. The leader still replies 0.25 s after it. |
| `test_dataset_opens_while_the_writes_to_its_cache_hang`, and its twin for reads | A write of over 10 ms could outlast the test, and the next test's writes were then not awaited. | Each has its own writer, and the same assertions. |
| `test_server_names_the_descriptor_limit_once` | It counted the log records of every thread. | It requires exactly one from its own thread, which runs the server. |

## Machines that start late

[Five acceptance tests](bugs/acceptance_tests_assume_quick_starts.md) now enforce the order or the placement that they assumed. No assertion or limit has changed.
Two have another option, the first launch of the serving tests has no spares, and the wait of `status` for `launch.json` has moved to a unit test.

## The simulator counts committed holders

`can_lose_fragments` now also requires that an object keeps enough of the holders that the newest record names. A model that did not write the change read it, and traced both seeds that it concerns.

| Question | Verdict |
|---|---|
| Is the product at fault in seed 303,001,950? | No. The object had a 1+1 code. A repair moved one fragment off a failing disk, and the simulator wiped both committed holders, 2.5 s apart. Seed 404045 lost three holders of a 2+2 code. |
| Does it weaken a check? | No. It changes no assertion, and omits only a fault that leaves a committed object unreadable. `_check_replacement` still fails a repair whose new holder lacks its fragment. |
| Does it change the faults of the suite's seeds? | No. In one run of all simulation tests, the old and the new function agreed in each of 3,513 calls. |

That model made three changes of its own, which still need a second reader:

| Test | Change |
|---|---|
| `test_rollback_succeeds_if_the_archive_was_deleted` | The job now runs once without the archive before the rollback, as in the original symptom. The earlier case [must exit 75](bugs/rollback_accepts_absent_mount.md), and has its own test. |
| `test_copy_is_refused_if_the_original_of_one_machine_lags` | It is no longer expected to fail. |
| The simulator's `start_task` | It no longer resets `upload_fraction`, because [the agent does](bugs/stale_upload_fraction.md). |

## The test of compaction

`test_output_is_compacted_and_retired_fragments_are_deleted` [had more work the slower its host was](bugs/compaction_test_grows_with_load.md). Its job now waits for a permit once 16 steps are uncommitted,
which changes its workload only on a slow host. Its assertions and timeouts are unchanged, and the job still steps during the merge.

## A machine that misses a refusal

`refuse_machines` of `test_refused_upgrade.py` [timed out if one machine started late](bugs/late_machine_misses_refused_upgrade.md). It now pauses three launchers until the other two machines have exited.
The options, the five exit codes and the comparisons of files are unchanged. The five launchers no longer exit at the same time.

## Second reading of the changes for slow hosts

A model read every change to an existing test from `12df0140` to `a118e440`, except its own to `refuse_machines`. No test was deleted. "Planted" means that it put that bug into the source, and that the test failed.

| Test | Verdict |
|---|---|
| `test_sigterm_ends_a_launcher_whose_directory_hangs` | The test was at fault. As strict for a blocked exit (planted: a release timeout of 12 s), and stricter for the result. An exit that computes for 10 to 90 s now passes. |
| `test_machines_show_their_setup_in_the_archive` | The test was at fault, and is as strict. It still checks the exit code of a machine that has left early. |
| `test_first_hosts_are_replaced_in_turn_...` | The test was at fault, because a host in its own `--join` runs a coordinator by design. As strict. |
| `test_restarted_machine_compares_the_repeated_step_in_full` | As strict, and the restarted machine now always repeats the step. Its earlier timeout was the known issue `late_machine_never_exits`. |
| `test_one_rank_is_followed_...`, `add_spares` | The tests were at fault, and are as strict. |
| The serving tests without spares | As strict. They pass if machine 0 starts 7 s late. They no longer meet, by chance, two machines that have all fragments of an object. |
| `test_status_and_output_never_go_backwards` | As strict together with the new unit test (planted: no wait for `launch.json`). No real `status` races with the start of `run` here any more. |
| `test_output_is_compacted_and_retired_fragments_are_deleted` | Its assertions and timeouts are unchanged. Its workload is smaller on a slow host, where the product made progress. It no longer merges very large segments there. |
| `test_client_waits_for_a_leader_within_the_failure_timeout` | As strict. Both versions fail for two planted bugs: no second attempt, and an ignored `failure_timeout`. The first goes unnoticed if the standby replies before the leader is asked. |
| The two tests of a hung cache, `test_server_names_the_descriptor_limit_once` | The tests were at fault, and are as strict. |
| `test_rollback_succeeds_if_the_archive_was_deleted` | It follows a change of the product, whose cost is recorded. As strict for the remaining case (planted: a deletion is never accepted). The earlier case has its own test. |
| The simulator's `start_task` | Stricter, as it no longer hides a stale fraction (planted: no reset in the agent, which `test_upload_fraction.py` finds). |
| `test_steal_time.py`, `resize_ranks` | As strict. They follow a new parameter and a second exchange. |
| Four removed expected failures | Stricter. Their bodies are unchanged. |
| `cpu_admission.py` | It changes no assertion, and waits outside the tests' timeouts. The suite now loads the product less. If no core is ever idle, two thirds of the workers wait 60 s for each test with many processes. |

It also read the strict expected failures under `tests/cluster` for a dependence on timing, and found none that a slow host makes pass.
Those that start processes, in `test_child_processes.py`, `test_trial_process.py`, `test_loader_resume.py` and `test_serving_leader.py`, and two scripts of `tests/known_bugs` still failed with random pauses of their processes or with a late machine.
Those in `test_imports.py`, `test_variable_check.py`, `test_refusals.py` and `test_lightning.py` were not run that way. They expect `AssertionError`, so a timeout of the harness counts as their expected failure.

## The last update, and an object's earlier module

| Test | Change |
|---|---|
| `test_continued_job_applies_every_update[dict-2]` | It is [no longer expected to fail](bugs/continuation_omits_last_update.md). |
| `test_step_may_rebind_the_module_of_an_object` | It is [no longer expected to fail](bugs/object_loads_into_earlier_module.md), and has five more cases. |

## Second reading of the last changes

A model that wrote none of these read them. Every other change to an existing test from `12df0140` to `9fbd953a` has a verdict above.

| Test | Verdict |
|---|---|
| `refuse_machines` | The test was at fault, and is as strict: five exit codes, and the same comparisons of files. The awaited message needs a majority, so no launcher is paused before its storage node runs. It passed with machine 0, 2 or 4 stopped for its first 12 s. Five launchers that undo a refused launch at once are no longer tested here. |
| `test_continued_job_applies_every_update[dict-2]` | Stricter. Its body is unchanged. It checks the number of updates, not the weights, which [other runs](final-fixes-test.md) compared. |
| `test_step_may_rebind_the_module_of_an_object` | Stricter. The earlier case is among its six. |
| `trainer_substep_stop.py` | Unchanged without its new argument. |
| `Machines.wait_for_status` | Only its failure message has changed. |
| `cpu_admission.py` | It weakens no assertion, but tests meet less load by chance. Eight tests with a timeout of 2 s passed after forced waits of 6 s. No module's fixture keeps a job running during a wait. |

`wait_for_idle_core` holds its lock for at most 60 s, counted from before it asks for the lock, and the kernel releases the lock if the process dies.
The wait for the lock has no timeout. It could hang only if the holder were stopped, or if an earlier test's thread forked a lasting process meanwhile.

## An exchanged optimizer, and a read-only tensor

A model that wrote neither change read them.

| Test | Verdict |
|---|---|
| `test_other_parameter_of_an_exchanged_optimizer_is_named` | Stricter. It is no longer expected to fail, its earlier case is unchanged, and a new one requires that a mere exchange is accepted. |
| `test_restore_does_not_write_to_a_tensor_in_a_read_only_mapping` | Only its mark was removed. It is expected to fail again, because [the fix was undone](bugs/read_only_tensor_crashes_restore.md). |
