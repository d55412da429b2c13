# On Python 3.14, loader processes imported PyTorch in each epoch

**Found by** CI on a slow host. `test_unequal_shares_are_read_once_in_each_epoch` exceeded its 90 s on Python 3.14 and 3.15, and stalled for
20 s in each epoch.

**Cause.** The default start method is now `forkserver`. The server preloads `__main__` only if that is a script, so a plain script's loader processes
inherit PyTorch. A worker runs with `-m`, and its job is not `__main__`. Each loader process imported PyTorch, and `torch._dynamo` with the `TorchLoader`'s
wrappers. A `TorchLoader` also ignores `persistent_workers`, so the job had no remedy.

**Fix.** After the job's import, the worker adds `torch`, `torch._dynamo` and torchdata to the server's preload list, as far as that import has loaded them.
A job's own list stays as it is. Before Python 3.14 nothing changes, because some of those servers ignore `sys.path` and could import another copy.

Seconds until an epoch's first batch, with two loader processes on Python 3.14.8. Each was measured once, on shared cores, and the last under a higher load:

| Program | First epoch | Three later epochs |
|---|---|---|
| A plain script | 2.4 | 0.12 to 0.13 |
| The same with `python -m` | 2.7 | 2.5 to 2.7 |
| Stepmark before | 4.6 | 4.7 to 5.0 |
| Stepmark after | 6.9 | 0.9 to 1.1 |

Both jobs read the same batches. A loader process already imported PyTorch before the job's files, and still imports and logs those itself.

**Rejected.** Preloading the job, as a script does. The server has no import hook, and its children would share the job's globals, which 0.5.0 created in each.
Other libraries of the job, such as Transformers, are therefore still imported in each epoch, and `multiprocessing.set_forkserver_preload` can name them.

**Test.** `test_fork_server_preloads_torch_but_no_file_of_the_job` in `tests/unit/worker/test_program.py`. The cluster test is unchanged.
Alone on three cores it takes 50 s instead of 102, and its longest wait 16 s instead of 29, in one run each. A job with random augmentation in two
loader processes has the same output on 0.5.0, on this release, and when this release resumes it from 0.5.0.

**Cost.** The server holds PyTorch in memory. Its other children, such as a pool's, inherit PyTorch too, as in a plain script. A pool's initializer
that sets `OMP_NUM_THREADS` before its first import of PyTorch comes too late.
