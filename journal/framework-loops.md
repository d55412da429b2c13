# Loops that a framework owns

## The problem

`worker.steps` counts a batch as applied when the next one is requested. Hugging Face's `Trainer` fetches all microbatches of an update
first, and Accelerate reads one further. A port by hand took about 90 lines of private API, gave Stepmark only a `range`, turned the
check of variables off, and still diverged with augmentation. The Trainer's own resume is not exact on 3 ranks or with augmentation.

## The core

`StepLoop` has `begin_step`, `end_step` and `close`, and `worker.steps` is a generator over them. An adapter opens the loop with
`open_loop`. Only the job's own frames and modules are checked, and the framework's objects count by identity, so the adapter must declare
what matters of them. `stepmark check` used to wrap `worker.steps`. It now injects its faults inside the core, or it would never interrupt an adapter.

## The Trainer adapter

| Question | Options | Choice |
|---|---|---|
| Where it attaches | A callback cannot own the loader. A subclass does not compose with `Seq2SeqTrainer` or the job's own. | Methods replaced on the instance |
| The step | A microbatch would put gradients and a local window into the snapshot. | One update with its evaluation and callbacks |
| The input | One loader batch for each window would change the order of a dataset's and a collator's draws, and cannot split batches of varying size. | `WindowLoader` reads a `TorchLoader` several times, and the Trainer iterates only over the current window |
| The epochs | The Trainer's own loop calls `on_epoch_begin` again in a resume. | The adapter calls `_run_epoch`. An epoch's last step includes `on_epoch_end` and the next `on_epoch_begin`. |
| Callbacks and subclasses | `ExportableState` covers few callbacks. As plain instances in the state, a timer would fail the replay check. | Their attributes are treated like a module's: saved if changed, else reported |
| `load_best_model_at_end` | The Trainer reads rank 0's files, which another machine lacks, after the final checkpoint. | A second model in the state. It doubles the weights' memory. |

The plain loader draws one seed from the global generator in each epoch. The adapter repeats that draw, so that the plain Trainer is an
exact reference, dropout included.

The first version read the whole epoch again in each resume. torchdata seeks past Accelerate's sampler with an `islice`, so the
iterator's variables differed although the batches agreed. For a map-style dataset the adapter no longer compares the iterator, which a seek
runs from the epoch's start anyway.

`transformers` 5.24 is refused: it skips batches through a module-level function, where 5.27 has a method.

## Verification

Each row compares the weights, `log_history` without times, a callback's list of events and a subclass's counter, on every rank.

| Ranks | Settings | Kills after the checkpoints of steps | Reference |
|---|---|---|---|
| 1 | Early stopping, best model | Each of 1 to 8 | Plain Trainer |
| 2 | The same, augmentation, 2 loader processes | Each of 1 to 8 | The adapter without kills |
| 3 | The same, augmentation | Each of 1 to 8 | The adapter without kills |
| 3 | `max_steps`, `eval_on_start`, evaluation by steps | 3, 7 | Plain Trainer on Stepmark's process group |
| 1 | bfloat16, NEFTune, activation checkpointing, a plateau schedule, TensorBoard | 4, 9 | Plain Trainer |
| 2 | `batch_rebalance` | 4, 8 | Plain Trainer on Stepmark's process group |
| 2 | `group_by_length`, Adafactor | 4, 9 | The adapter without kills |
| 1 | Sequential order, augmentation | 3, 6 | The adapter without kills |

All were equal. A LoRA model with a Hugging Face `Dataset`, a tokenizer and a masking collator passed `stepmark check` on 2 ranks.

## An independent test

A model that had not written the adapter wrote a Llama script of its own, with a subclass that averages its own metrics, a callback with a
moving average and a generator, and a short last window. Each row ran on one rank, with two or three kills.

| Features | Reference | Result |
|---|---|---|
| DoRA, a plateau schedule, `save_strategy="best"`, bfloat16, activation checkpointing, label smoothing | Plain Trainer | Equal |
| AdaLoRA, a callback that lowers `max_steps` | Plain Trainer | Equal |
| A curriculum in `state`, `GreedyLR`, early stopping with the best model between two saves | Plain Trainer | Equal |
| The curriculum outside `state` | | Refused by name |
| Augmentation, loader processes, a fractional epoch, two evaluation sets, callbacks that change `args` and `logging_steps` | No kills | Equal |
| A callback that unfreezes layers | No kills | [Could not resume](bugs/frozen_parameter_hooks_ignored.md). Equal now. |
| A callback that reads one batch of a loader | No kills | Could not resume, because Accelerate keeps a weak reference to that loader. Equal now. |
| A callback that raises `max_steps` | | Ended with a bare `EndOfInput`. Refused by name now. |

Reading the code also showed that the speeds divided the counts of all steps by the time of the last process. The state now has the running time.
The weak references were first declared process-local, which put that name into the advice for the job's own variables. They are dropped instead.

## Cost

Measured with `experiments/trainer_overhead.py`: 2 ranks, 2 microbatches in an update, no checkpoint, medians in milliseconds, alternating
runs on 3 cores of a busy machine.

| Model | Quantity | `torchrun` with Gloo | Stepmark |
|---|---|---|---|
| Width 32, a collective for each microbatch | Update | 15.9, 16.4, 14.5 | 21.6, 21.5, 20.7 |
| | Of that, between two updates | 1.1, 1.1, 1.1 | 5.2, 5.2, 5.0 |
| Width 32, without that collective | Update | 16.1, 15.7, 15.6 | 19.8, 19.3, 20.8 |
| | Of that, between two updates | 1.2, 1.1, 1.1 | 4.4, 4.3, 4.6 |
| Width 256, 3.2 million parameters | Update | 420, 345, 411, 436, 412, 420 | 408, 445, 429, 447, 425, 430 |
| | Of that, between two updates | 1.7, 1.2, 1.6, 1.7, 1.4, 1.5 | 5.3, 5.7, 5.4, 5.6, 6.9, 6.0 |

The loop adds 3 to 5 ms between two updates, which is 1% of the larger one. The target of 2% for the whole update is not shown: the medians of
the six runs differ by 3.3%, and single pairs by -3% to +29%. The rest lies in the process group or in the noise. An attempt to separate
them gave 49 to 64 ms for the same configuration, and so no answer.

In a profile, the loop's time is the barrier at the step's end, which DDP's collectives do not replace, the swaps of the generators
around each read, and the digests of the batches.

### Measuring in turns

Whole runs in alternation cannot show 2% on a shared host: on one whose virtual CPUs waited for a third of the time, single pairs ranged from -8 to +38%.
`experiments/launcher_comparison.py` therefore keeps both jobs alive, lets them take turns of five updates on the same cores, and reports the median difference of the pairs.
The figures above are from the earlier method.

A sampling profile of the small model, in milliseconds for each update:

| Part | Time | Change |
|---|---|---|
| Swapping the global generators around each read and each saved position | 1.1 | Once for each update instead of 2.5 times. NumPy's `set_state` takes 1 µs instead of 29 with its key in a list. |
| Looking for a sampler's new generators at each swap | 0.4 | Once for each update too |
| Digests of the microbatches and of their window | 0.6 | None: checkpoints store them |
| The barrier at the step's end | 0.2, and 0.35 of waiting | None |
| Checksums and futures of two collectives | about 0.7 | None |

Three runs each, with 2 ranks on 3 cores, at a host load of 110 to 200:

| Model | `torchrun` | Added before these changes, which were not measured separately | Added now |
|---|---|---|---|
| `2 32 2 16 400` | 19 to 21 ms | 4.09, 2.73, 3.17 ms | 2.01, 1.81, 1.77 ms (10.0, 9.6, 9.3%) |
| `2 192 4 64 120` | 185, 176, 128 ms | | 7.9, 4.6, 8.4 ms (4.3, 2.6, 6.6%) |

Both miss the target of 2%. The small model would allow 0.4 ms, which is less than the digests and the barrier take. The larger model's pairs have quartiles
14 to 24 ms apart, so its medians are uncertain by about 3 ms. But all three exceed the 2 ms of the small one, and that rest is not fully explained.
Two further runs of each variant of the larger model gave:

| Variant | Added |
|---|---|
| 2 ranks, and in both jobs glibc's `MALLOC_TRIM_THRESHOLD_`, `MALLOC_MMAP_THRESHOLD_` and `MALLOC_TOP_PAD_` so high that freed memory stays mapped | 1.7, 3.8 ms (1.0, 2.0%) |
| 1 rank with `init_process_group`, which makes the Trainer use DDP, unlike `torchrun` with one rank | 14.3, 14.0 ms (8.1, 8.2%) |
| 1 rank without it | 0.6, 5.3 ms (0.4, 3.2%) |

The first row suggests page faults as the rest, but lies within the noise.

On a 32-core VM that ran only four such comparisons, each on 6 cores, the release added 12.3, 7.9 and 11.9% to the small model, 4.2, 7.7 and 5.5% to the larger,
and 3.9, 5.2 and 2.1% to `2 256 4 128 70`. **So the host's load was not the cause, and the added time grows with the model.** That points to the process group
(encryption, checksums or page faults), which was not separated.
