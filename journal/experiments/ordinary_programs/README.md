# Ordinary programs

41 small programs that were written from the manual, with phases, the Trainer or Lightning. Each function's docstring says what it combines.

```sh
python journal/experiments/ordinary_programs/run.py [--jobs 4] [--keep DIRECTORY] [PATTERN...]
unshare --net --mount python journal/experiments/ordinary_programs/partition.py collect_metrics classify_text
```

The first command takes about 30 minutes on 4 cores. It runs each program without faults and with five or six, and compares the final weights,
other results, the committed metrics and the output bit for bit. Where the manual promises it, it also compares with the framework alone.

- The faults kill a rank after the first evaluation, in later epochs, in each phase and after the loop, and the whole job once.
  `probe_then_finetune`, `classify_text` and `collect_metrics` pause a rank and its agent for 14 s in place of one kill.
- Every step requests a checkpoint. If the job is refused before a fault, the runner pastes the printed `process_local` and resumes it.
  A refusal after a fault counts as a failure.
- `partition.py` runs three machines, and cuts off a rank's for 20 s. Both of its programs above were exact at cd517dea.

## Results

All programs ran again at 0a33a19a. They were exact, except for `merge_adapters`, which is exact with [a fix](../../bugs/garbage_holds_hook_handle.md).
`train_language_model` no longer needs a remedy. The rows are from the runs before that.

| Program | Workers | Without faults | With faults | Framework alone | Commit |
|---|---|---|---|---|---|
| `phase_programs:probe_then_finetune` | 2 | finishes | exact after 5 faults | | 820fd069 |
| `phase_programs:distill_teacher` | 1 | finishes | exact after 5 faults | | 820fd069 |
| `phase_programs:prune_and_rewind` | 1 | finishes | exact after 6 faults | | 820fd069 |
| `phase_programs:average_weights` | 2 | finishes | exact after 5 faults | | cd517dea |
| `phase_programs:cross_validate` | 1 | step 1 names `splits`; with its remedy, finishes | exact after 6 faults | | 820fd069 |
| `phase_programs:run_curriculum` | 1 | finishes | exact after 6 faults | | 820fd069 |
| `phase_programs:pretrain_then_lora` | 1 | finishes | exact after 5 faults | | 820fd069 |
| `phase_programs:learn_tasks_in_turn` | 2 | step 18 names `inputs, labels`; with its remedy, finishes | exact after 6 faults | | bc3e87d5 |
| `phase_programs:compile_then_replace_head` | 1 | finishes | exact after 5 faults | | 820fd069 |
| `phase_programs:shard_then_optimize_preferences` | 2 | step 18 names `network, reference`; with its remedy, finishes | exact after 5 faults | | 820fd069 |
| `phase_programs:pretrain_then_fit_adversarially` | 1 | step 1 names `recent_losses`; with its remedy, finishes | exact after 5 faults | | 820fd069 |
| `phase_programs:quantize_after_training` | 1 | finishes | exact after 5 faults | | cd517dea |
| `phase_programs:label_and_retrain` | 1 | finishes | exact after 6 faults | | cd517dea |
| `phase_programs:accelerate_stages` | 2 | finishes | exact after 5 faults | | bc3e87d5 |
| `phase_programs:grow_network` | 1 | finishes | exact after 5 faults | | a79f09a7 |
| `trainer_programs:classify_text` | 2 | finishes | exact after 6 faults | equal | cd517dea |
| `trainer_programs:finetune_lora` | 1 | finishes | exact after 6 faults | equal | cd517dea |
| `trainer_programs:summarize_text` | 1 | finishes | exact after 6 faults | equal | cd517dea |
| `trainer_programs:mask_tokens` | 1 | finishes | exact after 6 faults | | cd517dea |
| `trainer_programs:average_and_score` | 2 | finishes | exact after 6 faults | equal | cd517dea |
| `trainer_programs:distill_model` | 1 | finishes | exact after 6 faults | equal | cd517dea |
| `trainer_programs:sample_during_training` | 1 | finishes | exact after 6 faults | equal | cd517dea |
| `trainer_programs:unfreeze_backbone` | 1 | finishes | exact after 6 faults | equal | cd517dea |
| `trainer_programs:classify_images` | 1 | finishes | exact after 6 faults | | cd517dea |
| `trainer_programs:compile_language_model` | 1 | finishes | exact after 6 faults | | cd517dea |
| `trainer_programs:allocate_ranks` | 1 | finishes | exact after 6 faults | equal | cd517dea |
| `trainer_programs:optimize_policy` | 1 | finishes | exact after 6 faults | equal | cd517dea |
| `trainer_programs:merge_adapters` | 1 | finishes | exact after 6 faults | equal | 444234b4 |
| `lightning_programs:collect_metrics` | 2 | finishes | exact after 6 faults | equal | cd517dea |
| `lightning_programs:average_with_datamodule` | 1 | finishes | exact after 6 faults | | cd517dea |
| `lightning_programs:train_adversarially` | 2 | finishes | exact after 6 faults | | cd517dea |
| `lightning_programs:finetune_backbone` | 1 | finishes | exact after 6 faults | equal | cd517dea |
| `lightning_programs:train_language_model` | 1 | step 2 names `state/model<attributes>/tokenizer/_tokenizer`; with its remedy, finishes | exact after 6 faults | | cd517dea |
| `lightning_programs:contrast_with_probe` | 2 | finishes | exact after 6 faults | equal | cd517dea |
| `lightning_programs:collect_outputs` | 1 | finishes | exact after 6 faults | equal | cd517dea |
| `lightning_programs:swap_average` | 1 | finishes | exact after 6 faults | equal | cd517dea |
| `lightning_programs:carry_hidden_state` | 1 | finishes | exact after 6 faults | equal | cd517dea |
| `lightning_programs:compile_module` | 1 | finishes | exact after 6 faults | | 820fd069 |
| `lightning_programs:tokenize_in_forward` | 1 | finishes | exact after 6 faults | equal | cd517dea |
| `lightning_programs:raise_noise_each_epoch` | 1 | step 1 names `state/model/network.0<hook 0> and more`; with its remedy, finishes | exact after 6 faults | equal | cd517dea |
| `lightning_programs:track_metrics` | 2 | finishes | exact after 6 faults | equal | 444234b4 |

## Bugs found

The tester of programs, a model, found these. The first five came from reading the code, and the others from the programs.
[journal/bugs](../../bugs/) has the fixes, and [the known issues](../../../docs/known-issues.md) have those that are open.

| Bug | In 0.5.0 |
|---|---|
| A resize dropped the partial sums of a parameter whose `requires_grad` was false between steps. | Yes |
| A resize replaced gradients that were views of a flat buffer with separate zeros. | No |
| The code after the loop read `None` for a gradient that a resize had dropped. | A partial sum |
| After a resize, a model whose gradients were views of a flat master gradient stopped training. | No |
| A restored hook was dropped if the first resumed step added the same function again. | Yes, with a warning |
| Any compilation by Inductor before `worker.steps` failed the job, also in the manual's recipe. | No |
| A global with a torch operator or a function of pybind11 or nanobind failed the job. | No |
| A collator that was a method of the model made its changed attributes fail the job with `<reset>`. | Yes |
| A module that held a model of `transformers` and its tokenizer was refused at the first padded call. | Yes |
| A block that a step inserted before the head of a `Sequential` was refused, although appended ones were restored. | Not run |

## Leads

- `profiler="pytorch"` is refused with two hook names for each submodule, and a frozen FSDP2 model outside `state` by its variables. The remedies work.
- `torch.compile` around a whole `LightningModule` that calls `self.log` fails in Lightning alone too, so `compile_module` compiles its network.
- Not run: trial restores, `--prestart`, more than two ranks, and an empty Inductor cache at a recovery.
