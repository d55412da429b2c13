# Command timings on a small and a large run

## Problem

A command that is quick on four ranks can take minutes on 512. The aim was to time every reading
command at both sizes and to fix the largest gap. The first sections are from before 0.4.0, and
[the last](#the-commands-of-050) has the commands that 0.5.0 added.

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

These figures are measured on tmpfs, on a shared 32-core AMD EPYC machine with a load average of 70 to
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

## The commands of 0.5.0

`records`, `audit`, `metrics` and a resize need a real job, which the synthetic archive is not.
`python -m journal.experiments.job_command_timings DIRECTORY` runs two, and then times each command three times through `--dir`.

| Job | Ranks | Input | State of each rank | Steps and checkpoints | Calls of `worker.log` | Logs |
|---|---|---|---|---|---|---|
| small | 4 | 10,000 records, batches of 64 | 10 arrays, 0.2 MB | 90, and 18 | 360 | 364 lines |
| large | 16 | 1e9 records in 20,000 shards, batches of 4,096 | 2,000 arrays, 33 MB | 990, and 20 | 1.0 million, with 3 values each | 1.0 GB: 6.0 million generated lines of 64 ranks |

These are measured wall seconds, best to worst, at commit 39c70106. Everything ran on 2 cores of a shared 32-core AMD EPYC machine with a load average
of 55 to 120, which about doubles CPU times, and the files were in the page cache. No command was tuned on these jobs before the first timing, and `logs` was
afterwards. Reads through `--join` and from an object store were not timed.

| Command | Small | Large | Peak memory, large |
|---|---|---|---|
| `status` | 0.42 | 0.39 to 0.44 | At most 57 MB |
| `checkpoints` | 0.27 to 0.42 | 0.41 to 0.43 | At most 57 MB |
| `output`, which skips the metrics | 0.33 to 0.41 | 1.6 to 1.8 | At most 57 MB |
| `records --step` | 0.52 to 0.67 | 1.5 to 1.7 | 101 MB |
| `records --id` | 0.55 to 0.65 | 0.83 to 0.86 | 100 MB |
| `audit` | 0.60 to 0.65 | 0.72 to 0.79 | 100 MB |
| `audit --all-ranks` | 0.61 to 0.70 | 1.9 | 102 MB |
| `metrics --format jsonl` | 0.29 to 0.37 | 5.5 to 5.8 | At most 57 MB |
| `metrics --format csv` | 0.27 to 0.35 | 11.9 to 13.3 | At most 57 MB |
| `metrics --format tensorboard` | 0.47 to 0.49 | 21.7 to 25.5 | 68 MB |
| `report` | 0.30 to 0.32 | 6.4 to 6.7 | At most 57 MB |
| `logs --rank 3` | 0.25 to 0.40 | 0.9 to 1.3 | 101 MB |
| `logs` | 0.33 to 0.39 | 34.9 to 38.2 | 142 MB |
| `logs --json` | 0.35 to 0.39 | 15.7 to 20.4 | 143 MB |
| `export --format dcp`, which imports PyTorch | 4.3 to 4.7 | 4.8 to 5.6 | 619 MB |
| `run --stop-at-step`: a resume, one step and the stop | 3.6 to 3.8 | 17.5 to 20.9 | |
| The same with `--allow-change workers`, to half of the ranks | 2.9 to 3.3 | 10.6 to 12.5 | |
| `check --workers 4 --steps 50` | 11.4 to 11.8 | 21.3 to 24.9 | |
| The same with `--prestart`, which waits for the standbys before each fault | 17.9 to 18.6 | 28.2 to 28.6 | |

A child inherits the script's peak of 57 MB, so smaller peaks are not known. The last four rows oversubscribe the two cores, and mostly
time the start of processes. That is why a resize to fewer ranks is quicker than a resume.

### The largest gap: `logs`

The command decoded every entry into one set, and sorted it. Its memory was 2.8 times the logs' size, so 512 ranks with full logs of 32 MiB
would have needed 45 GB (projected). Three alternating runs on the large job, at a load average of 120 to 180, gave the same output:

| Measured | At 74afbe27 | With an external merge sort |
|---|---|---|
| Wall time, s | 111, 140, 105 | 30, 41, 33 |
| Until the first line, s | 58, 66, 44 | 5.8, 6.5, 7.0 |
| Peak memory | 2,801 MB | 142 MB |

Each file is now decoded in one call, sorted, and appended to one temporary file in blocks of 32 KiB. A merge then holds one block of each file. The cost
is temporary space of less than the logs' size, once they exceed 32 MiB. The text is also cheaper: the date is formatted once for each second, and
control characters are escaped once for 256 entries. `--json` has neither cost, and fell from 54 s (one run) to 16 to 20 s, which is the gain of the sort alone.

Merging the files as they are would need no temporary file, but a file is not sorted if a clock steps back or an old worker's last lines arrive late.
Repeated entries would then not be adjacent. It would also hold a connection to every machine for as long as the reader takes. It was not built.

The next gap is TensorBoard's writer, which [computes its checksums in Python](metrics.md). It is left as it is.

### Start-up

The reading commands imported the launcher and the progress bar. Those now load only when a command starts nodes.
The table has the median and the range of 11 alternating runs on a job of 0.4.0, in seconds, at a load average of 56.

| Measured | 0.4.0 | At 74afbe27 | With deferred imports |
|---|---|---|---|
| Modules that `status` imports | 501 | 543 | 433 |
| `status` | 0.42 (0.31 to 0.47) | 0.45 (0.32 to 0.50) | 0.41 (0.30 to 0.46) |
| `output` | 0.43 (0.32 to 0.47) | 0.46 (0.32 to 0.50) | 0.40 (0.25 to 0.46) |

An earlier series at a load average of 135 had the medians 0.45, 0.46 and 0.35 s for `status`. The ranges overlap, so the count of modules is the firmer figure.

### Bad input

45 invalid calls of the new commands and options found three without a usable error, all now fixed:

- `logs --rank 9` of 4 ranks printed nothing and exited 0.
- `logs --copy-to ''` printed the logs instead.
- A `--stop-at-step` beyond 64 bits ended in an `OverflowError`, as any integer option of a job could.

`--allow-change workers@7` at step 90 is refused with the right remedy, but the message does not say that the step is wrong. A misspelled
`--allow-change` name is ignored, because it may be a library's.
