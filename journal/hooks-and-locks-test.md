# A test of the skipped communication hook and of the trial's locks

A model tested 537ea952 and e4634a7f. Each job ran once without a stop, and once with a stop and a resume.

| Subject | Result |
|---|---|
| 13 static graphs on two ranks, resumed under `no_sync`: PowerSGD, fp16, noise, built-in all-reduce, a fused optimizer, views, `torch.compile` | Exact |
| PowerSGD with accumulation under Lightning and the Trainer | Exact |
| Four static graphs stored by bc3e87d5 | Exact |
| ZeRO with `overlap_with_ddp` | Refused at the first snapshot |
| An exception at the loss in a resume's first backward pass | Exact |
| The same in the middle of that pass | [A wrong result](bugs/ddp_first_pass_exception.md), now refused |
| PowerSGD resumed at a reducing pass: a run stored by 0.5.0, and `check --prestart` on three ranks | [Failed](bugs/ddp_static_graph_bucket_index.md), now fixed |
| Trials with a pool, a held and a contended lock, loader processes and an `Event` | [Leftover processes](bugs/trial_leaves_pool_processes.md) and [a hang](bugs/held_lock_hides_contended_lock.md), both fixed, and [an open hang](bugs/trial_leaves_condition_waiter.md) |
| The tests of both changes with the lowest versions, and with Python 3.14 and 3.15 | Pass |

One lead was not pursued. The private built-in hook `FP16_COMPRESS` fails an assertion of PyTorch ("should return TensorList"), in bc3e87d5 too.
