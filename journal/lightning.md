# The adapter for PyTorch Lightning

## Problem

Lightning's own resume is not exact inside an epoch. A port by hand took about 90 lines of private interfaces, checked neither data nor variables, and exported no weights.

## Options

| Option | Verdict |
|---|---|
| A callback | The counters are inconsistent in `on_train_batch_end`, and a callback cannot position the loader. |
| Lightning's checkpoint, loaded through `ckpt_path` | Its loops infer where they stopped from their counters, and the running sums of `self.log` are lost. |
| Let `fit` run up to its first batch, then restore in place | Chosen. No restart logic runs, and the module is an ordinary entry of the state. |

The boundary lies before an update's first batch, so an epoch's last step includes the next `on_train_epoch_start`. A boundary before that hook is simpler,
but a hook that changes the dataset would then come after the epoch's first read.

`ModelCheckpoint` asks the disk whether a name is taken, so a repeated step wrote a `-v1` file. Turning its version counter off would overwrite the files of other runs.
The adapter answers from a saved list instead.

The list begins with the files that preceded the job. A failure before the first commit took the job's own files for those, wrote `last-v1.ckpt`, and left
old weights in `last.ckpt`. No checkpoint exists yet at that time, so step 0 stores its listing beside the files, under the job's id, until the job ends.

The validation loaders' variables were first attributes of an object with `state_dict`. A dataset with its own generator was then refused only at the first recovery.
They are now attributes of a module, whose changes the check of the variables covers.

## Checks

Each case ran once with `tests/cluster/pytorch/lightning_jobs.py`, and compared the weights, the counters, the checkpoint files and every logged value except a clock reading. All were equal.

| Ranks | Features | Kills | Reference |
|---|---|---|---|
| 2 | Accumulation, torchmetrics, a plateau scheduler | 3 | Lightning alone |
| 2 | Manual optimization, `max_steps` inside an epoch | 3 | Lightning alone |
| 1 | DDP, validation inside an epoch, `limit_train_batches`, early stopping | 2 | Lightning alone, with `OMP_NUM_THREADS=1`. Without that variable its last bits differed. |
| 1 | Augmentation, dropout, a progress bar | 6 | No faults |
| 2 | The same, bfloat16, clipping, `WeightAveraging`, `LearningRateMonitor` | 5 | No faults |
| 2 | An endless stream | 3 | No faults. Lightning alone differs, because it never calls the dataset's `set_epoch`. |
| 3 | Augmentation, loader processes, early stopping | 4 | No faults |

`experiments/lightning_kills.py` kills a job of 8 steps in each of them, on 1, 2 and 3 ranks, so that it resumes from each of the steps 0 to 6.
Its first run found the file names above, on all three sizes. With that fix, all nine runs equal the run without faults in weights, counters, files and metrics.

A model that had not written the adapter also wrote a script of its own, with a `MetricCollection`, a callback with a moving average and a generator,
a buffer that training reads, and `trainer.test` after `fit`. Each row had one to four kills.

| Ranks | Features | Result against Lightning alone |
|---|---|---|
| 1 | Two validation loaders, validation across epochs, a plateau schedule by steps, bfloat16, loader processes, `validate` before `fit` | Equal, but loggers got the values of `validation_step` at steps that restarted from 0. Fixed. |
| 1 | `BackboneFinetuning`, `EMAWeightAveraging`, early stopping with `min_steps`, a skipped batch | The same |
| 1 | A curriculum in `state`, freezing, `OneCycleLR`, `max_steps`, a hook that iterates over `train_dataloader` | That hook raised `IndexError`. Equal now. |
| 1 | Two optimizers with gradients that outlive a step, in float64. L-BFGS. | Equal |
| 2 | PowerSGD that starts after a resume. Unused parameters with manual optimization and freezing. | Equal |
| 3 | `static_graph` with `gradient_as_bucket_view` | Equal to the run without faults |
| 1 | `ModelPruning`. A curriculum outside `state`. | Refused by name |

## Step time

`experiments/lightning_step_time.py 2 1280` has 2 ranks with one core each, and 26 MB of gradients. Median updates of alternating runs, on a machine with a load of about 55:

| Lightning alone, over Gloo | Stepmark | Difference |
|---|---|---|
| 198.3 ms | 205.7 ms | 3.7% |
| 197.5 ms | 199.3 ms | 0.9% |
| 189.0 ms | 197.5 ms | 4.5% |

That misses the target of 2%. The figures include the encrypted exchange, the replay check's checksums and the check for values that are not finite.
Under a profiler, `TorchLoader` added about 0.7 ms to each batch, so updates of a few milliseconds are slowed by far more than that share.

The first measurement showed twice the time. The standbys were importing Lightning on the same three cores during the whole short run.

With the [measurement in turns](framework-loops.md#measuring-in-turns), and after the loader's changes there, three runs each on 3 cores at a host load of 110 to 200:

| Arguments | `torchrun` | Added |
|---|---|---|
| `2 128 400` | 16.4, 17.6, 12.3 ms | 0.33, 0.44, 0.13 ms (2.0, 2.5, 1.1%) |
| `2 1024 120` | 158, 157, 154 ms | 2.4, -1.7, 0.5 ms (1.5, -1.1, 0.3%) |

The second row meets the target, though its pairs have quartiles 11 to 22 ms apart. The adapter omits Lightning's broadcast for SIGTERM in each batch, which offsets a part of its own time.
The first table came from an earlier form of the script, which ran whole jobs in alternation.

On an otherwise idle VM, with 6 cores for the comparison, `2 1024 120` added 6.7, -0.1 and 7.5%. **So the target does not hold reliably.** The cause was not found.
