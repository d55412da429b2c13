# Recorded client histories

The recorder runs 5 to 20 `stepmark node` machines, each in a network namespace, under random faults, while clients send commands.
The checker compares the record with a model that does not import Stepmark. They need root, iproute2 (with `tbf`), nftables and gcc,
and use the `stepmark` next to `sys.executable`. A run takes about 1.2 cores. Do not edit `job.py` or its models during one.
Each machine and client has its own session, so with the scheduler's autogroups other work on the same cores starves.

```sh
./run_batch.sh runs 100 140 HEAD 10           # seeds 100 to 109, one for each core at once, on a copy of that commit's source; checks them
python recorder.py runs 7 240                 # seed 7, about 240 s of faults; add episode names to select them
python recorder.py runs 8 0 create            # only faults during --create (about 30 s)
python recorder.py runs 9 600 long            # faults of 130 to 320 s; not in the default mix
python checker.py runs/7                      # exits 1 on a violation; HISTORY_VERBOSE=1 also lists refused requests
python checker.py --self-test runs/7          # plants about 50 violations in a complete run
python count_features.py runs/[0-9]*          # how often each feature and episode really occurred
python show_history.py runs/7 60 90
python local_disk_faults.py runs 10 120       # `stepmark run` with temporary errors of its one disk; checks itself
```

| Variable | Effect |
|---|---|
| `HISTORY_LAYOUT` | A key of `LAYOUTS`; by default the seed selects it. With failure domains or one rank: `racks3x2`, `racks5`, `racks4_witnesses`, `one_rank`. Only this variable selects `wide19`, `racks18` (both relay the record) and `uneven_racks` (storage nodes without a vote), `fleet12`, `fleet12_no_spare`, `fleet20`, `racks10_1_1`, `racks4_2_1`, `racks3_3_2`, `no_spare6`, `no_spare7` and `no_spare_split`, and `resize5`, `resize8` and `resize_split`, which run the resizable job. |
| `HISTORY_FEATURES` | Names from [Features](#features), separated by spaces. `run_batch.sh` selects them by the seed. |
| `HISTORY_OPTIONS` | Further options of `stepmark node`, such as `--prestart`. An earlier release does not get them. |
| `HISTORY_OLD_CLI` | The `stepmark` of an earlier release, which begins the job and is killed. `run_batch.sh` takes it as `OLD_CLI`. |
| `HISTORY_PREVIOUS_CLI` | The same for a release with format 6, which has every feature. `run_batch.sh` takes it as `PREVIOUS_CLI`. |
| `HISTORY_COORDINATORS` | `--coordinators`, 1 to 3; by default the seed selects it. |
| `HISTORY_KNOWN=1` | Adds triggers of known losses: `EIO` on reads, a pause before the loss of two domains, and a repeated `--create` with `--storage-nodes 3`. |

## Faults and checks

- Clients run on random machines, preferably inside a partition. The event's `client` is that machine.
  In 40% of their commands, `--join` names one random machine.
- Every run has faults during `--create`, timed by the size of the `control` files.
- Faults: `disk_error` and `disk_delay` (`disk_faults.c`, through `LD_PRELOAD`: ten kinds of error, hangs and delays, on 5 to 100% of the
  calls of one, two or all machines), `rack`, `client_cut` and `bandwidth`.
- With S3: `s3_error` (5xx, closed connections, lost or truncated replies, and delayed requests or replies), `s3_cut`, and the episode `s3_storm`.
- `lose_reported_domains` destroys as many domains as `redundancy` allows, directly after other faults.
- Episodes: `disk_storm`, `partition`, `long`, `lose_domains`, `swap_directories`, `staggered_sigterm` and `restart_coordinators`.
- Episodes for fleets: `mass_notice` (SIGTERM to 5 of 12 machines, whose disks are then destroyed), `cut_and_loss`, `manifest_damage` and `manifest_stall`.
- Each second episode is one of these:

  | Episode | Faults |
  |---|---|
  | `lose_coordinators`, `lose_ranks` | All coordinators' machines, or as many with ranks as the job survives, are lost at once. The job must commit without them, also after further faults and a drain. They return at new addresses. |
  | `move_all` | All machines restart at new addresses. |
  | `relay_storm` | One, half or all of the relays are killed or paused during a checkpoint. |
  | `interrupted_notice` | A machine loses power just after SIGTERM, and must rejoin. |
  | `resize` | The job is stopped or killed, and resumed with another count. All machines may be killed again 0 to 1 s after the first restore. A rollback, an import, a drain or a loss may follow. |

- After the job's end, one machine more than a job of 8 or more can lose gets SIGTERM, and those disks are destroyed before the final reads.
- The resizable job's state depends only on the step and the count (`resize_model.py`). Each output line names its count, and only a rollback
  or an import may change the count of a committed step. Its input is a `range` if an earlier release begins it.
- `records` and `audit` are compared with the ids of a run without faults.
- `disks.py` counts each manifest's copies once a node has accepted its record, for `manifest_on_minority` and `manifest_in_one_domain`.
- Checks: `client_reports_loss`, `drained_machine_runs_rank` and `stale_read_in_partition`.
  `[compare: NAME]` after a violation names a known bug with that symptom; confirm it with `show_history.py`.

## Features

Every job logs metrics and prints lines, which the readers compare (`feature_checks.py`). One metric is the generation, so a commit that another
execution of the same steps has replaced is detected too. With a feature that has episodes, each second episode is one of those.

| Name | Job | Episodes |
|---|---|---|
| `adoption` | Fixed intervals, and uploads of several seconds | `lose_during_upload`: machines with small parts are lost. Kills, cuts or a stop follow the event `adoption`. |
| `disk_snapshots` | `--snapshot-buffers 1` | `snapshot_file_damage`: the unlinked files are corrupted or truncated before a recovery. In a batch, `sitecustomize.py` logs each load of one. |
| `prestart` | `--prestart`. The set-up reads a file through the C library. | `tracer_fault`: tracers are killed or paused, and that file changes. |
| `short_memory` | Each machine has its own `/proc/meminfo`, in a private mount namespace. No real limit applies. | `memory_shortage`: the reported memory falls and rises again, each time with faults. |
| `s3` | Archives to SeaweedFS (`weed` on `PATH`) in the bridge's namespace, through the proxy in `s3_server.py`. | `s3_storm`, `migrate` |
| `fleet_name` | `--join` has a name with every machine's address, from a private `/etc/hosts`. After a move it has only that name. | `move_all`, `lose_coordinators` |
| `gating` | Uneven ranks and no upload rate, so that the leader may gate | |
| `notices` | | `mass_notice`, `sigterm`, `interrupted_notice` |
| `slow_import` | An import of 3.2 s of CPU time, for idle extra agents | `lose_ranks` |
| `phases` | Eight phases, of which seven end by step 431. Not with a resizable layout or an earlier release. | |
| `non_finite` | Rank 0 logs NaN from a random step on, or the last rank adds infinity to a sum, in that step or from it on. Not with `HISTORY_OLD_CLI`. | |
| `stop_at_step` | | `stop_at_step`: a launch with that option, under faults |
| `disks` | | `old_disk` requires a backup with all of the image's fragments. `second_host` requires the refusal of a second `--host`. |

## Limits

- The random schedules met only one of the core tester's eight finds. The others came from reading, so a clean run shows little about narrow windows.
- Not recorded: changed options or code between launches, a disk of another job, delayed packets (no netem),
  a name server, `--allow-change workers@STEP`, and more than 20 storage nodes. Liveness bounds are loose (100 s), and the promises on datasets, state and PyTorch are not checked.
- The checker ignores tracebacks of `OSError`, which the injected disk errors cause while a node starts.
