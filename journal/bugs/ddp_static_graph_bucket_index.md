Status: fixed

# A static graph's first reduction gave each bucket the index 0

**Found by** the tester of the skipped communication hook, a model. A fixer, also a model, showed the wrong results.

**Symptom.** With `static_graph=True`, PowerSGD and three buckets, a resume whose first backward pass reduced failed with
"The size of tensor a (17) must match the size of tensor b (272)". Release 0.5.0 fails too. A resume that began under `no_sync` was exact.
Other hooks gave wrong results in bc3e87d5, after a stop and a resume of real processes:

| Job | Hook that scales by `index()` | `_register_fused_optim` | With the fix |
|---|---|---|---|
| The first repeated step reduces | The replay check fails | Not run | Exact |
| The same with `--no-replay-check` | Wrong, exit 0 | Wrong, exit 0 | Not run |
| The model trains in every fourth step, with the replay check | Wrong, exit 0 | Wrong, exit 0 | Exact |
| The same on one rank with its own Gloo group | Wrong, exit 0 | Not run | Exact |

**Cause.** PyTorch's delayed reduction, which runs once in each process, does not advance the bucket index. So `index()`, `is_last()` and
`parameters()` are those of the first bucket. Plain PyTorch has one bucket in that pass, but `fix_buckets` has already regrouped them.

**Fix.** Just before that reduction, `Reducer._get_zeros_like_grad_buckets` lists real `GradBucket` objects with the right values. The hook's wrapper
gives each one the reducer's buffer and passes it to the hook. Nothing is refused.

**Attempts.**
- The first version left out sparse gradients: PyTorch cannot list a sparse bucket before its first reduction. Such a model now reduces once more with the hook skipped,
  which changes no gradient. A test of `grad.is_sparse` selected that case at first, but ranks could disagree on it for a parameter that DDP ignores.
- The second left out a job with its own process group, whose hook had no wrapper. The worker now installs the wrapper when PyTorch is imported.
- One test job hung at step 3 with PowerSGD on its own Gloo group. Plain PyTorch deadlocks too: the hook's callbacks wait in both of Gloo's threads.
- Not built: a Python proxy of the bucket, which the C++ reducer would reject, and a second reduction through `Reducer._autograd_hook`.

**Test.** `test_hook_of_a_static_graph_gets_the_same_bucket_indexes_in_each_pass` and the test after it. On real processes, PowerSGD, views, unused parameters,
sparse gradients and `torch.compile` resumed exactly, as did runs stored by 0.5.0 and bc3e87d5. Hooks that ignore the index give the same bits as before.

**Cost.** One temporary copy of the gradients in each process's first pass, and one more small collective with sparse gradients.
A hook that uses those values gets other ones in a new job's first pass, so an older run that resumes from before that pass can fail its replay check.
