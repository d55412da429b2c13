# The last audit, and the last fixes of rollbacks, spares and moved disks

A model ran these on real processes and four cores. The machine's load average was mostly near 100, on 32 cores. Each case ran once.

## The audit

It ran seeds 505000 to 505012 on the source of `53935066`. Ten passed. Three later seeds were ended unfinished, for lack of time. The reruns had the source of `9590ec9c`.

| Seed | Failure | Rerun |
|---|---|---|
| 505006, 505008 | The cluster was lost between a rollback and the next archive copy. The audit imported the discarded step, and did not expect the documented refusal. [It now passes `--from-step`](changed-tests.md#a-rollback-without-its-archive). | Both passed. The new condition holds in both failed histories, but whether the reruns reached it was not recorded. |
| 505007 | The wait of 90 s for the launcher's exit timed out, 1.4 s after the job had finished. After a kill of all processes, the relaunch with PyTorch had taken 57 s. Overload is the likely cause. | It passed with nothing changed for it, in 237 s instead of 502 s. |

No seed violated a check of states, output or commits.

## The fixes

| Case | Result |
|---|---|
| `rollback` with an unmounted, a mounted and a deleted archive directory | 75, 0 with a note, and 0 with a warning, [after a fix](bugs/rollback_fails_without_archive.md) |
| `rollback` with a deleted S3 prefix, a wrong key and a stopped server | 0 with a warning, 75 and 75 |
| A rollback past a lost manifest, after which the job finishes | No note remains, and an import has the right output. |
| The same rollback with a deleted archive, or one whose record blocks its reader | It warns and exits 0, and the job resumes. |
| One rank's disk hangs, and another rank raises | Both moved to healthy spares, and the job committed within 13 s. |
| 30,000 random calls of `assign_ranks`, with and without `02e1b69d` (no processes) | It never used more faulty disks, and used fewer in 996. It used more quarantined machines in 190, and more evicted agents in 45. |
| The clone ends and the awaited original starts. In the next generation the original is killed, the clone returns, and then the original does. | The job went on, and ignored the clone. |
| A copy of three machines, of which one lags, is launched twice | [It took the original's archive.](bugs/copy_forgets_lagging_original.md) |

## Leads

- `02e1b69d` also sorts an extra agent before a spare with a faulty disk, so a displaced rank may share a machine. This was only read.
- After a lost manifest, a failed note advises repeating the command "unless the job has resumed", which it always has.
