# A second reading of the changed tests

Every test of `c78ec48` that was changed or deleted up to `d963020`, except in `tests/audit`, was read by a model that
did not write the change. Each change below follows from an intended change of behaviour. *Strict* means that the new
test is at least as strict as the old one, *tightened* that it was weaker and no longer is, and *obsolete* that the
behaviour is gone. Files that only gained tests or follow a renamed interface are not listed.

## Cluster tests

| Test | Cause | Verdict |
|---|---|---|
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
