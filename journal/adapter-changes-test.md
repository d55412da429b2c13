# A test of the changes to the input, the adapters and the saving of modules

The tester of the adapters, a model, read the changes since bc3e87d5, and ran about 45 small programs on real processes.
Most ran once without interruption, and once with a stop at step 6 and a resume. The machine was loaded, so the times are rough.

## Bugs

| Bug | State |
|---|---|
| [An added submodule stored credentials](bugs/added_submodule_stores_shared_credential.md) | Fixed |
| [A resume lost an added submodule's hooks](bugs/added_submodule_loses_hooks.md) | Fixed |
| [The copies of records with `__eq__` broke correct jobs](bugs/transform_mutates_dataset_rows.md) | That fix was undone |
| [A repeated submodule was not restored](bugs/repeated_submodule_is_not_restored.md) | Fixed |
| [A temporary hook suppressed a restored one](bugs/second_equal_hook_replaces_restored.md) | Refused, as in 0.5.0 |
| [A step's write to a named file refused the next launch](bugs/written_named_file_is_refused.md) | Fixed |
| [A step attaches another module of the state](bugs/attached_state_module_cannot_resume.md) | Open |

## What held

- Added layers with an LSTM, a transformer block, `spectral_norm`, tied weights or a link to their parent were exact. So were a hook whose handle is in
  `process_local`, and a job that builds its grown model before the loop.
- Tar datasets that 0.5.0 or bc3e87d5 began resumed exactly, also if they were read at module level.
- Lightning stopped inside an update and continued exactly, with a `BatchEncoding` or a `PackedSequence` among the pending batches.
- Four [ordinary programs](experiments/ordinary_programs/README.md) were exact with `--prestart` after the loss of a rank and of the job:
  `collect_metrics` and `classify_text` with three ranks, and `finetune_lora` and `finetune_backbone` with one.
- With steps of 4 s and `--trial-restore-seconds 0.5`, the last two restored three times and twice without a fault, and were exact.

Seconds from `worker.steps` to the first batch, for a `TorchLoader` that names 3 GiB in the page cache, in three alternating runs:

| | bc3e87d5 | Now |
|---|---|---|
| Launch | 0.07, 0.05, 0.04 | 0.43, 0.48, 0.50 |
| Recovery | 0.18, 0.08, 0.20 | 0.08, 0.08, 0.20 |

## Leads

- Since fixed: [a Trainer that stops in `on_substep_end`](bugs/trainer_continue_after_inside_update.md), and a `process_local` name with the suffix `<file content>` in a refusal.
- By reading, a deadlock of two loaders on a condition is not refused while another thread of the job sleeps or does I/O.
- Read but not run: the index cache on a hung disk, packed streams, shards that a step adds, streamed evaluations, and the code that an archive names.
  Not tried: a resize after added submodules, and named files on cold storage or on several machines.
