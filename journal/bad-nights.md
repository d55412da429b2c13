# Explaining a job whose values stop being finite

## Problem

One bad record gave NaN weights and a job that was `finished`. Its archive had steps 1 and 2000, and its logs were on machines that were gone.

## Keeping the checkpoint

| Option | Verdict |
|---|---|
| The worker sends a message, and the leader pins | It races with the commits that retire the checkpoint, and a failover loses it. |
| The worker requests a checkpoint at once | `status` is faster, but a job that then raises an error resumes from NaN weights. |
| Each snapshot lists such values, and each manifest carries them on | Chosen. The commit that learns of a value pins in the same write. Rollbacks and archives need no code. `status` lags by one interval. |

A loss scaler overflows in its first steps and then every few thousand. Reporting only the first value would hide the real one, and reporting only lasting
ones would miss a single NaN that the job adds to its state. So the first sum and the first metric are pinned, and later ones only if they last. A scaler's job keeps at most one further checkpoint for its first overflow.
A metric that is never finite, such as an initial `best = inf`, hides nothing, because each name has its own series.

## Finding the rank

The result of a sum is the same on all ranks, so each rank checks its own term. It reads the result only if the term is large enough to overflow, or during a series.
Checking only 1/N of the result on each rank would be cheaper, but DDP's sum has overwritten the terms by then.

| Pass over 64 MB of float32 | GB/s |
|---|---|
| `np.isfinite(x).all()` | 10 |
| Two integer maxima in chunks, used for 16-bit floats | 16 |
| `x @ x`, used as `np.vdot` for wider floats | 24 |
| One integer sum, for comparison | 25 |

`experiments/finiteness_cost.py` alternates sums with and without the check, on 2 ranks over loopback, on a loaded machine. Medians of one run:

| Term | Without | With |
|---|---|---|
| One float32 | 0.186 ms | 0.194 ms |
| 1 MiB of float32 | 1.01 ms | 1.12 ms |
| 64 MiB of float32 | 83 ms | 91 ms |
| 16 MiB of float16 | 68 ms | 70 ms |

That is one more pass through memory, and up to 11% of a sum on loopback. On a 10 Gbit/s link it is projected at 3 to 5%. A large `worker.all_reduce` now [checks each slice while it is in the cache](lazy-collectives.md#passes-through-memory).

## Stopping at a step

The step of `--stop-at-step` counts as a milestone, so waiting for a permit, retrying an abort and limiting local snapshots already existed. Its snapshot is held, as in a stop.

## Logs

Sending logs through the output stream would make them readable anywhere, but it would put them into every archive and drop the lines of failed steps, which matter most.
So they stay on their machines, and the storage node serves them. The plain files keep their format for `tail -f`, and a second file has the steps and times.
The agent takes the step from the progress page when a line arrives. An exact step would need a hook on the worker's streams, which native code bypasses.

A machine with `--no-storage` had no server for them, so the command printed nothing for the layout that the manual advises. Its agents' ports belong to
the workers, and its coordinator may not run. So its launcher answers on the storage node's port, which the machine had reserved anyway.
