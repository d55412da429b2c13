# Recorded client histories

The recorder runs 5 to 12 `stepmark node` machines, each in a network namespace, under random faults, while clients send commands.
The checker compares the record with a model that does not import Stepmark. They need root, iproute2 (with `tbf`), nftables and gcc,
and use the `stepmark` next to `sys.executable`. A run takes about 1.2 cores. Do not edit `job.py` or `model.py` during one.

```sh
./run_batch.sh runs 100 140 HEAD               # seeds 100 to 103 at once, on a copy of that commit's source; checks them
python recorder.py runs 7 240                 # seed 7, about 240 s of faults; add episode names to select them
python recorder.py runs 8 0 create            # only faults during --create (about 30 s)
python recorder.py runs 9 600 long            # faults of 130 to 320 s; not in the default mix
python checker.py runs/7                      # exits 1 on a violation; HISTORY_VERBOSE=1 also lists refused requests
python checker.py --self-test runs/7          # plants 23 violations; use a complete run of several ranks, without rollback or migrate
python show_history.py runs/7 60 90
python local_disk_faults.py runs 10 120       # `stepmark run` with temporary errors of its one disk; checks itself
```

| Variable | Effect |
|---|---|
| `HISTORY_LAYOUT` | A key of `LAYOUTS`; by default the seed selects it. With failure domains or one rank: `racks3x2`, `racks5`, `racks4_witnesses`, `one_rank`. Only this variable selects `wide19`, `racks18` (both relay the record) and `uneven_racks` (storage nodes without a vote), `fleet12`, `fleet12_no_spare`, `racks10_1_1`, `racks4_2_1` and `racks3_3_2`. |
| `HISTORY_OLD_CLI` | The `stepmark` of an earlier release, which begins the job and is killed. `run_batch.sh` takes it as `OLD_CLI`. |
| `HISTORY_S3=1` | Archives to SeaweedFS (`weed` on `PATH`) in the bridge's namespace, through the proxy in `s3_server.py`. |
| `HISTORY_COORDINATORS` | `--coordinators`, 1 to 3; by default the seed selects it. |
| `HISTORY_KNOWN=1` | Adds triggers of known losses: `EIO` on reads, a pause before the loss of two domains, and a repeated `--create` with `--storage-nodes 3`. |

## Faults and checks

- Clients run on random machines, preferably inside a partition. The event's `client` is that machine.
- Every run has faults during `--create`, timed by the size of the `control` files.
- Faults: `disk_error` and `disk_delay` (`disk_faults.c`, through `LD_PRELOAD`: ten kinds of error, hangs and delays, on 5 to 100% of the
  calls of one, two or all machines), `rack`, `client_cut` and `bandwidth`.
- With S3: `s3_error` (5xx, closed connections, lost or truncated replies, and delayed requests or replies), `s3_cut`, and the episode `s3_storm`.
- `lose_reported_domains` destroys as many domains as `redundancy` allows, directly after other faults.
- Episodes: `disk_storm`, `partition`, `long`, `lose_domains`, `swap_directories`, `staggered_sigterm` and `restart_coordinators`.
- Each second episode is `mass_notice` (SIGTERM to 5 of 12 machines, whose disks are then destroyed), `cut_and_loss`, `manifest_damage`,
  `manifest_stall`, `lose_domains` or `lose_reported_domains`.
- `disks.py` counts each manifest's copies once a node has accepted its record, for `manifest_on_minority` and `manifest_in_one_domain`.
- Checks: `client_reports_loss`, `drained_machine_runs_rank` and `stale_read_in_partition`. The self-test does not plant
  the second. `[compare: NAME]` after a violation names a known bug with that symptom; confirm it with `show_history.py`.

## Limits

- The random schedules met only one of the core tester's eight finds. The others came from reading, so a clean run shows little about narrow windows.
- Not recorded: changed options or code between launches, a disk of another job, delayed packets (no netem),
  a machine that never returns, and more than 19 storage nodes. Liveness bounds are loose (100 s), and the promises on datasets, state and PyTorch are not checked.
- `hold` requires progress even if it cuts off the only coordinator. Use `HISTORY_COORDINATORS=3` to avoid that false `no_progress`.
- The checker ignores tracebacks of `OSError`, which the injected disk errors cause while a node starts.
