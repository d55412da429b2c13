# torchrun's environment variables

**Problem.** After `init_process_group(worker)`, `Accelerator(cpu=True)` on 2 ranks trained two independent
copies on all the data, with exit code 0. Accelerate 1.16 decides from `LOCAL_RANK` and `WORLD_SIZE`, and never
asks whether a group exists. WebDataset prefers `RANK` to the group, so a scheduler's value misled it too.

| Question | Rejected | Chosen |
|---|---|---|
| Who sets them | `init_process_group` alone: an `Accelerator()` before or without it stays a silent copy | Every worker, once it has a rank. A process runs one generation, so its values never change. |
| `LOCAL_RANK` | The index on the machine changes when a rank moves. A constant 0 gives silent copies to a script that uses it as its rank. | The rank, as under `torchrun --standalone`. Work that is guarded by `LOCAL_RANK == 0` would run on one machine only, so a job on many machines [must accept that](bugs/local_rank_zero_on_one_machine.md). |
| The import, which precedes the rank | Importing after the assignment gives up the standby. A non-numeric value breaks libraries that parse it on import, and passes `== "0"` silently. | The rank variables are unset, and a read by the job's own code is refused. |
| `Accelerator()` without `cpu=True` | Leaving it: on a CPU it ignores the variables, also under torchrun | `ACCELERATE_USE_CPU`, as `accelerate launch --cpu` sets it. `PartialState()` ignores that too, so each snapshot compares its process count. |
| `Accelerator()` before the group | A real `MASTER_ADDR` would create a Gloo group, without fencing, encryption or repeatable sums. Creating our group for every job that imports torch changes what `dist.is_initialized()` tells existing jobs. | `MASTER_ADDR` and `MASTER_PORT` are removed, and the rendezvous error becomes a `UsageError` that names the call to add. |
| One worker | Setting `LOCAL_RANK` makes Accelerate require a group, which breaks a correct job | `init_process_group` sets it. |

A library that reads the rank on import, to silence its logging for example, sees none.

## Prepared objects

The prepared optimizer and scheduler refer to `GradientState`, a process-wide singleton with weak references to the
active loaders, for which the resume was refused. Excluding those attributes by class would leave the variable
`accelerator` named, so the singletons are exempt, as a library's globals are. `accumulate` recomputes their one
changing value, `sync_gradients`, from `accelerator.step`, which the check of variables names.

A prepared loader passes `isinstance(loader, StatefulDataLoader)`. Iterating over that wrapper failed in three
ways: its shuffling generator was not found, loader processes missed our hooks, and each of 5 programs failed the
comparison of variables after a seek. Its collective at each epoch also cannot run in a forked trial. `TorchLoader`
now reads the inner loader, with rank 0's seed, and 5 of 5 programs are identical. The price is that Accelerate does
not see an epoch's end, as with its `sync_with_dataloader=False`. A wrapper that selects batches itself is refused.
