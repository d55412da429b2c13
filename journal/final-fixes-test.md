# A test of the final fixes

A tester, a model, read `08114fd2`, `7c2b8b77`, `c34d4e0c`, `cfc75db8` and `94fce6cc`, and ran small jobs on real processes at `0c196328`.
It found no job that was exact on 0.5.0 or on `12df0140` and is now refused or wrong. No fix was undone.

| Runs | Result |
|---|---|
| 8 jobs that 0.5.0 had stopped. In 7, a step gives an object another module, also with sparse, expanded, overlapping and growing buffers. One changes 3,000 attributes without PyTorch. | Exact |
| 3 jobs with a tensor in a read-only mapped file | [Each restore crashes](bugs/read_only_tensor_crashes_restore.md), as on 0.5.0. |
| A Trainer and Lightning that `12df0140` had stopped inside their last update: 7 later launches, with and without `--continue-after`, after a rollback, and with a further epoch | Each equalled the framework alone. |
| Both, stopped by 0.5.0 between updates: 4 later launches | Each equalled the framework alone. |
| 6 resizes from 2 to 3 workers, from checkpoints of 0.5.0 | 4 were exact, among them ZeRO and a `state_dict` with a collective. One was rightly refused. [One was wrong](bugs/reshard_misses_exchanged_optimizer.md), as on 0.5.0. |
| After a move of three machines to other disks: a restored backup, a second move, and a copy | The first two resumed with their archive, and the copy was refused. |
| One run of the random schedule that had [crashed the gated sender](bugs/gated_read_past_end.md) twice, with notices, drains, kills and pauses | No traceback, and no violation in the clients' history |
| One resume of a 400 MB model, after a step had given its tracker a copy | The worker's peak memory was 2.08 GB, and 1.99 GB on `12df0140`. |

## The two later fixes

Another tester, a model, ran `9bc15320` and `40301ef4` on real processes, and undid the second.

| Runs | Result |
|---|---|
| 26 resizes from 2 to 3 workers, from checkpoints of 0.5.0. Nine exchange or switch optimizers. | 17 were exact and 9 refused, among them the one that had been wrong. None was wrong. |
| 10 jobs with a tensor in a read-only mapping, with stops, a kill and resizes. 0.5.0 had stopped nine. | 8 were exact, one failed the replay check, and a module in `reshard` still crashed. |
| A job that also writes to that file | [A wrong result](bugs/restore_detaches_read_only_view.md), where `51ba32c6` crashed |
| A restore of 20,000 small tensors, 9 times with each version, on a loaded machine | 485 to 800 ms of CPU time with `40301ef4`, and 505 to 884 ms without. Timed alone, reading 311 read-only mappings took 1.3 ms, and the lookups 3.3 ms. |

## Leads

- A function in `reshard` that replaces an optimizer which steps have exchanged ends in `the initial state has no separate object`, as on 0.5.0. Assigning its parameters works.
- A restore copies an object's earlier module even if its `load_state_dict` does not write to it, and once for each attribute that held it. Several such attributes were not measured.
- The resize's check calls each `state_dict` only on ranks that have a rebound optimizer. If one has a collective and a rank lacks that optimizer, the others would block.
