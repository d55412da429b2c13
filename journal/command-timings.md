# Command timings on a small and a large run

## Problem

A command that is quick on four ranks can take minutes on 512. The aim was to time every reading
command at both sizes and to fix the largest gap.

## Method

`python -m journal.experiments.command_timings DIRECTORY` builds two run directories and runs each
command three times in a new process.

| Run | Ranks | Tensors of 16 floats per rank | Output per rank | Event log |
|---|---|---|---|---|
| small | 4 | 10 | 128 KiB | 10 commits |
| large | 512 | 10,000 (a part of 1.25 MB) | 8 segments of 128 KiB | 3,000 commits, 24,000 lines |

No 512 workers ran. The script writes a synthetic archive with two checkpoints, and 24 real agents
import it into five real storage nodes, so the fragments and the record are the product's own. The
event log is generated. The commands read the stopped run through `--dir`; reads over the network
were not timed, and neither was a dataset of 20,000 shards, which no reading command touches.

All figures are measured on tmpfs, on a shared 32-core AMD EPYC machine with a load average of 70 to
120. The load about doubles CPU times: the imports of `status` took 0.27 s while the machine was quiet.
A first attempt on the disk was abandoned, because other writers saturated it. The figures therefore
show CPU cost, not disk speed.

## Results

Wall seconds, best to worst of three, after the fixes below.

| Command | Small | Large | Peak memory, large |
|---|---|---|---|
| `--help` | 0.35 to 0.45 | 0.41 to 0.44 | 43 MB |
| `status` | 0.60 to 0.62 | 0.60 to 0.68 | 48 MB |
| `checkpoints` | 0.58 to 0.64 | 0.66 to 0.76 | 48 MB |
| `metrics` | 0.58 to 0.62 | 0.78 to 1.05 | 51 MB |
| `report` | 0.56 to 0.61 | 0.86 to 0.91 | 56 MB |
| `pin` (starts the storage nodes) | 0.97 to 1.09 | 0.93 to 1.00 | 52 MB |
| `load_state` | 0.46 to 0.50 | 0.39 to 0.52 | 59 MB |
| `output --rank 3` | 0.55 to 0.57 | 0.56 to 0.73 | 48 MB |
| `output` | 0.55 to 0.67 | 3.4 to 8.6 | 48 MB |
| `verify` | 0.60 to 0.66 | 6.1 to 8.3 | 72 MB |
| `archive` | 0.66 to 0.77 | 14.0 to 15.6 | 59 MB |
| `export --rank 3` | 1.00 to 1.08 | 0.63 to 0.74 | 82 MB |
| `export` | 0.94 to 1.22 | 16.5 to 18.1 | 298 MB, helper processes apart |

The import of the 5,120 objects took 153 s with 24 agents. Each agent imports one object per record
write, so a job with 512 agents needs 10 writes instead of 214.

## The largest gap: export of many small tensors

The first `export` copied ranks in 8 threads. Decoding and encoding a state of 10,000 tensors took
0.25 to 0.31 s of CPU, all of it under the GIL, which projects to about 145 s for 512 ranks.

| Change | Measured by itself, three runs each |
|---|---|
| Cache `dtype.name`, which NumPy computes in Python on each access | Encoding one state: from 0.16 to 0.18 s, to 0.094 to 0.097 s |
| Convert in helper processes (64 ranks, alternating runs, with the cache) | From 14.8 to 15.2 s, to 3.2 to 3.4 s; CPU time from 16.5 s to 23 s |

Processes cost a start and two copies of the state through a pipe. They are used only when the
structure section is at least 1% of the state and all ranks together need about 2 s of conversion.
Both thresholds are estimates from the figures above, not tuned values.

Writing the safetensors header straight from the snapshot's node table would avoid building the
arrays. It was not tried, because it would be a second decoder of the state format.

## Wrong guesses

- **Memory.** An exported rank was expected to need three copies of its state. A 400 MB state peaked
  at 1,620 MB, four copies, and the bound on the thread count now uses 4. `archive` peaked at 430 MB.
- **More threads always help.** On tmpfs, `archive` of 128 ranks took 3.3 to 3.7 s with 8 threads, 2.3
  to 2.6 s with 2, and 2.1 to 2.2 s with 1. Eight stay, because a real destination waits for an fsync
  or an HTTP request per file; that gain was not measured.

## The next gap, left open

Reading an object starts one thread per fragment, about 0.8 ms per object. With the fragments read
in the calling thread, the 4,096 output segments took 1.2 s instead of 4.1 to 4.8 s, and the archive
of 128 ranks took 1.9 to 2.0 s instead of 3.3 to 3.7 s. Those threads also let a restore abandon a
slow holder, and the cost is a few seconds for 512 ranks, so the read path is unchanged.
