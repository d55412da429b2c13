# The upgrade to 0.6.0, and the last changes to the operator's tools

A tester, a model, ran real commands. [upgrade_matrix.py](experiments/upgrade_matrix.py) repeats the first three rows:

```sh
python -m journal.experiments.upgrade_matrix OLD/.venv/bin/stepmark .venv/bin/stepmark
```

Its cases are NumPy, file datasets, DDP, the Trainer and Lightning, under `run` and four `node` commands. The earlier release is stopped, or killed during an upload, a notice or a repair.
Each case resumes from its directories, and from its archive in a directory or in S3. The 28 cases took 790 and 830 s on 4 cores, beside other tests. They were not timed on 8.

| Test | Result |
|---|---|
| The matrix from 0.5.0 to 2339978a | 28 of 28 cases had identical output and arrays. Three kills came just after their upload or notice, so the script now lists the processes beforehand. |
| From bc3e87d5 to bdd54d6b | 28 of 28, and no kill was late |
| From 0.5.0 to 25038f31, which keeps the earlier format for longer | 11 of 11: all of NumPy, two of the file datasets and one of DDP |
| `pin` and `rollback` of a run of 0.5.0 and its resume, by either release | 3 of 3 had identical output. `--from-archive` was refused after this release's rollback. |
| Serving a job of 0.5.0 with a wiped and a killed machine, with `pin`, `export`, `rollback` and `archive`, and both resumes | Identical output |
| Upgrading five running machines one at a time | The job stopped at the third, and resumed from that commit after the fifth, with identical output. |
| 69 random SIGTERMs to reading commands, some repeated or with an unread pipe (seed 0) | No traceback, damaged destination, leftover claim or exit after over 10 s. Many came before the command had connected. |
| An outage of 25 s at four points of an overwrite by `export` or `archive` | All succeeded. |
| An outage without an end | [A bug](bugs/export_outlasts_outage.md), now fixed |
| Slurm's first node fails shortly before `--stop-at-step`, with stand-ins | [A bug](bugs/slurm_lost_batch_host_blocks_last_task.md), now fixed |

The timeout of `rollback` was only read.

## Leads

All are by reading.

- A `rollback` past a lost manifest wrote no note to the archive. That is [fixed](bugs/lost_manifest_rollback_has_no_note.md).
- SIGTERM during a reader's first request for a lease skips its release, which delays the nodes' exit by up to 30 s.
- SIGTERM to `logs --copy-to` of a local run leaves its claim, so the next copy waits 15 s.
- If Slurm's first node and another have both just failed, a failed job still keeps its nodes.
