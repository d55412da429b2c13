# The operator's tools in combination

A tester, a model, ran real commands on `12df0140`, on two cores of a heavily loaded machine. Slurm's commands were stand-ins.
The job of the first two rows mixed a new argument into a hash chain at each launch, so a discarded step differed from its repetition.

| Test | Runs | Result |
|---|---|---|
| Random local launches, pins, rollbacks, imports, branches, backups, exports, resizes and upgrades, with moved and deleted archives | Seeds 1 to 7: 80 launches and 23 rollbacks | Every history, export, pin and milestone matched a model. |
| Four machines begin with 0.5.0 or bc3e87d5. While they serve, two rollbacks, a pin, an export and an archive run at once, some with a kill or a wiped disk. | Seeds 1 to 5 and 7: 19 launches | The same |
| Slurm: the first node fails or not, two or three nodes join, and the time limit requeues the job onto shifted hosts | 2 | No step was lost or repeated. |
| Slurm: `--stop-at-step`, refused launches, and failing last copies, with and without the batch host | About 40 launches | [Endless requeues](bugs/slurm_requeues_spelled_stop_step.md) and [kept nodes](bugs/slurm_last_attempt_keeps_nodes.md), both fixed |
| `export` and `archive` of 12 ranks in an outage of S3, some with SIGTERM | 7 | Each later overwrite succeeded. [Repeated retries](bugs/export_starts_ranks_after_failure.md) are fixed, and [a silent store](bugs/silent_store_blocks_commands.md) is open. |
| `rollback` while the archive's mount is absent, and its mount point has an entry | 1, and a control | It warned and exited 0, and an import then resumed the discarded step. That came from [an earlier fix](bugs/rollback_fails_without_archive.md). |

## Leads

- In one Slurm run of three nodes with `--stop-at-step`, the tasks had not exited after 200 s. Its logs were deleted, and 18 further launches did not repeat it.
- Of two concurrent rollbacks to one step, the second can wait for its whole timeout, and then says that it is pending.
- By reading, the Slurm script misses an outcome that a leader on a joined node logs, which would cost one more requeue.
- Not tried: `--weights` and DCP exports, and the Kubernetes manifests.
