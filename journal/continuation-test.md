# Continued updates, collected hooks and 53 small programs

A tester, a model, ran small jobs on real processes at 12df0140. Each had two kills and a stop, one worker, and the same program without Stepmark as its reference, unless a row says otherwise.

| Test | Result |
|---|---|
| A Trainer with a tokenizer's batches, which `get_batch_samples` changes. It stopped four times, three of them inside an update, and was continued with two kills. | Exact. The stopped job also started from its archive. With two ranks and loader processes, it equalled its run without a stop. |
| Lightning, stopped inside an update | Exact with dicts and dataclasses. [A tokenizer's batches cannot be continued](bugs/lightning_continuation_lacks_batches.md). |
| Both, stopped inside the last update | `--continue-after` [omitted it](bugs/continuation_omits_last_update.md). With a further epoch and without kills, both were exact. |
| 8 jobs that drop hook handles, also into cycles, tracebacks and frozen objects | 7 were exact. In one, the snapshot's collection ran a finalizer that removed a hook, and the job failed with a `KeyError`. Release 0.5.0 finishes it. |
| 4 timers, and 3 settings in the monotonic clock's range, at an uptime of 7 hours | The timers were exempt, and both round settings were named. One with five decimals passed its first launch, the known issue of a float that looks like a reading. |
| 19 programs with containers, NumPy, pandas, scikit-learn and JAX | 15 were exact. The others were refused by key: SciPy's `Sobol` and `lil_array`, a `SortedList`, and a step that assigns a bound method. |
| 14 PyTorch loops that rewind, reset or extend their optimizers and parameters | 13 were exact. One replaces its optimizer, and the local with the old one was named. |
| 11 `TorchLoader` jobs with changing samplers, datasets and collators | 9 were exact. Two resumes were refused by name: steps had changed a sampler's weights inside an epoch, or a `TensorDataset` through its batches. |
| 5 Lightning and 4 Trainer jobs whose hooks change modes, settings and optimizers | Exact |
| Lightning with manual optimization and batch normalization, on two ranks, with one stop | Exact |
| 45 of the exact programs, stopped by 0.5.0, and resumed with `--prestart` and one kill | 44 were exact. One whose steps change its dataset's tensor was refused, and 0.5.0 cannot resume it either. |

## Leads

- No job ran on several machines, or was paused, cut off or resized.
- The finalizer of a collected object can also change a value that the snapshot has already read. That was not tried.
