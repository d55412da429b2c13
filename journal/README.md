# Journal

One file for each design decision: the problem, the options with their numbers, and what failed.
Current figures are in [docs/performance.md](../docs/performance.md).

The tag `baseline`, commit `ce0966e78a4c082360e40542cb4c7896bfd0a50c`, is the first that does the whole job.

| File | Decision |
|---|---|
| [control-record.md](control-record.md) | Elections, old disks, relaying the record, output segments |
| [coding.md](coding.md) | Code width; colocated against dedicated storage |
| [upload-pacing.md](upload-pacing.md) | Pacing, priority and core isolation on real machines |
| [slow-machines.md](slow-machines.md) | Keeping fragments off the slowest machines |
| [single-machine.md](single-machine.md) | Where C goes on one machine; the PyTorch baseline |
| [snapshot-pause.md](snapshot-pause.md) | The copy, and hiding it with write tracking |
| [delta-uploads.md](delta-uploads.md) | Not sending unchanged blocks |
| [recovery.md](recovery.md) | Interrupts, preloading, rank assignment |
| [interrupts.md](interrupts.md) | Safe interrupts, and reused worker processes |
| [stragglers.md](stragglers.md) | When to wait and when to evict |
| [requested-checkpoints.md](requested-checkpoints.md) | Checkpoints that fall due during an upload |
| [exchange.md](exchange.md) | The collectives, against Gloo |
| [shuffle-and-index.md](shuffle-and-index.md) | The computed shuffle and the shard index |
| [pytorch.md](pytorch.md) | DistributedDataParallel with exact sums |
| [command-timings.md](command-timings.md) | Commands on large runs |
| [measuring.md](measuring.md) | How the benchmark measures and checks |
| [simulation.md](simulation.md) | The simulator and the bugs that it found |
| [audit.md](audit.md) | Audits of the promises |
| [library-review.md](library-review.md) | Library assumptions |
| [defaults.md](defaults.md) | Defaults that could give a wrong result or admit a stranger |
| [test-suite.md](test-suite.md) | The tests' time on 2 cores |

`experiments/` holds the scripts and the rejected designs. Run one from the repository root with
`python -m journal.experiments.NAME`.
