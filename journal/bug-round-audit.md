# The last checks of 0.6.0

These ran on a machine with a load average of 70 to 130 on 32 cores.

| Check | Commit | Result |
|---|---|---|
| [The 115 scripts against 0.5.0](listed-scripts.md) | 1ebadbab | All hold. On e50b2456, one had failed and shown [a bug](bugs/retry_replaces_finished_upload.md). |
| 206 scripts against 0.3.0 | 1ebadbab | What held on 0.5.0 holds, or has its listed replacement. |
| [Jobs that 0.5.0 began](upgrade-test.md), interrupted in four ways and resumed from their directories and their archives | 1ebadbab | All 28 cases end with the same arrays and output. |
| The same for bc3e87d5 | bdd54d6b | All 28 |
| [41 ordinary programs](experiments/ordinary_programs/README.md), each with five or six faults | 1ebadbab | All are exact, five of them after the printed remedy. |
| [The audit of recorded histories](last-operations-test.md), 13 new seeds | Shortly before 1ebadbab | No lost data or wrong answer. Two met a gap in the audit, and one a timeout. |
| 2,000 **simulated** seeds from 303,000,000 | 1ebadbab | One fails, through the simulator's own fault. |
| [The faults on 500 machines](release-fleet-run.md) | 25038f31 | The output equals the model's. |
| [The main job beside 0.5.0](bug-round-timings.md) | 7959d5e2 | C is higher, L and R are lower. |

The release has later fixes, so these checks were repeated on 40301ef4, at a load average of 60 to 100. The release's source differs from it only by
[undoing that commit](bugs/read_only_tensor_crashes_restore.md). The fleet run and the timings were not repeated.

| Check | Result |
|---|---|
| The 115 scripts | All hold. |
| 206 scripts against 0.3.0 | 185 hold, and the other 21 are as before. |
| Jobs that 0.5.0 and bc3e87d5 began | All 28 cases of each |
| The audit, 10 new seeds from 707,000 | Nine pass. [One](#seed-707006) met a gap in the audit. |
| 2,000 **simulated** seeds from 707,000,000 | All pass. |

## Seed 707,006

`change_arguments_twice` restarts three of five machines with other arguments, and waits for all commands to exit 1. Here the leader survived, and packed the lost rank
onto its own machine before any of the three had taken a rank. They stayed spares, so nothing was refused, and the job ran on with the accepted arguments.
The audit timed out while it held the last step. Its fault was thus never logged as complete, which probably also explains its complaint about an unused local snapshot.
No check of states, output or checkpoints failed. This is from the logs: the seed was not repeated, and the audit is unchanged.

## Seed 303,001,950

It ends with `damaged beyond repair`, also on bc3e87d5. A repair had moved one of an object's two fragments. The simulator then wiped both committed holders within 2.5 s,
because `can_lose_fragments` counted the former holder's file. That is the cause of [seed 404045](small-fixes-test.md#seed-404045) too.
It now [also counts the committed holders](changed-tests.md#the-simulator-counts-committed-holders), so it omits the second wipe, and both seeds pass.

## Failures of CI

- **A full disk.** The tests left over 40 GB of temporary files, and a run with less room failed hundreds of tests. A passed test's large files are now deleted, and a run leaves 4 GB.
- **The uptime.** One test failed in half of its runs once the machine had been up for 4.5 hours. It was right: [a round setting counted as a timer](bugs/round_setting_counts_as_timer.md).
- **A slow host.** Commit 12df0140 passed once by hand, and then failed twice, in [four different tests](test-suite.md#a-slow-host).

## The format versions

| Version | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
|---|---|---|---|---|---|---|---|---|
| Commit | c78ec48 | ece3c42 | f8c229e | a9496af | e1dbadc | 2a6fd8bf | bc3e87d5 | Release 0.6.0 |

The fixtures `release-0.6.0*` were written by 53935066. No later commit changes what is stored.
