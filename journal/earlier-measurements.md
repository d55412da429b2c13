# Earlier measurements

Unless a heading names another version, these figures were measured on version 0.1.0, or on development commits between it and 0.2.0. They
describe that code, and some name options that no longer exist. Current figures are in
[docs/performance.md](../docs/performance.md).

Lost time is the share of a run spent on checkpoints, recovery and repeated steps. It is **projected**
as `sqrt(2C/M) + (L+R)/M`, with one failure in M = 10,800 s. The other figures are measured.

| Symbol | Meaning |
|---|---|
| C | The whole delay that one checkpoint causes, background work included |
| L | Time from the step boundary to the commit |
| R | Time from a fault until all ranks begin a step |

The job is the [synthetic one](../docs/benchmark.md): 400 MB of dense state per worker, about 2 s of CPU work
per step, a 1 MB `all_reduce`, and 9e9 records in 20,000 shards. Its output matched the model in
every Stepmark run below.

## Many machines

The machines are AMD EPYC VMs with 2 cores and 8 GiB, one worker each, and a 2 ms round trip. Their
traffic passes through user-space tunnels on the same cores, and their speeds differ by up to 2x.
Each row is one run. On every machine:

```sh
stepmark node stepmark.bench.job:train --workers 512 --join HOSTS --token-file token --dir DIR \
    --create --keep-serving --checkpoint-steps 12 --upload-mb-per-second 45 \
    -- --steps 86 --hash-rounds 3600 --near-end
```

The interval is shortened to get samples, so the upload rate is fixed (35 to 55 MB/s) near what the
automatic interval would choose. C compares all steps with an upload in flight to all steps without,
over 5 to 9 checkpoints, with a 95% interval. R is for a killed worker process. On machines with and
without AVX-512, add `--allow-change arithmetic`.

Figures marked † were measured without the [background copy](#the-pause), the [avoidance of slow
machines](#slow-machines) and the download during an election. They have not been repeated with them.

| System and storage | Workers | C, s | L, s | R, s | Projected lost time |
|---|---|---|---|---|---|
| Stepmark, colocated (default) | 16 | 1.25 ± 0.38 | 14.6 | 1.1 | 1.7% |
| | 16 †, no spare | 2.62 ± 0.30 | 11.4 | not measured | 2.3% without R |
| | 64 † | 1.99 ± 0.25 | 11.4 | 1.6 | 2.0% |
| | 512 † | 1.67 ± 0.38 | 12.0 | 2.1 | **1.9%** |
| Stepmark, 4 storage machines | 16 † | 0.60 ± 0.16 | 9.9 | 1.5 | 1.2% |
| Stepmark, 85 storage machines | 512 † | 0.23 ± 0.58 | 17.3 | 3.4, by a spare | **1.0%** (see below) |
| PyTorch, 4 storage machines | 16 | 0.98 ± 0.36 | 10.5 | 14.1 | 1.6% |
| Stepmark on 1-core machines, colocated, unpaced | 12 | 7.7 ± 0.5 | 12.7 | 1.1 | 3.9% |
| The same with 4 storage machines | 8 † | 4.4 ± 0.5 | 9.3 | not measured | 2.9% without R |

Each row has its own machines, and equal settings give a C that differs by up to 1 s between them. So
the first two rows do not show the gain of any change.

With 85 storage machines, C is below the noise of the slowest rank. The projection uses the delay of
the average rank, 0.35 ± 0.06 s; the upper end of C's interval gives 1.4%. The PyTorch row is
`torchrun`, Gloo and a tuned `async_save` on the same machines as the 16-worker row with storage
machines. It stores one copy with no checksum.

![C and L from 16 to 512 workers, for the rows marked †](scaling.svg)

### At 16 workers

The pause is from the run in the first row. R is from a second run on the same 17 machines, with an
upload at 100 MB/s in flight most of the time; its output was compared up to step 72 of 75.

| Figure | Measured | Target |
|---|---|---|
| Pause, median rank (slowest rank) | 3.4 ms (6.1 ms), 0.11x a plain copy | Below a plain copy |
| R: worker process killed | 1.0, 1.2 s | 2.5 s |
| R: agent and worker killed | 1.6, 1.9, 2.0, 2.1, 2.2 s | 2.5 s |
| R: silent machine, with a spare | 5.6 s | 8 s |
| Peak memory of agent and worker, without faults | 1,351 MB | 1,600 MB |

On 1-core machines the targets are **missed**: 3.9% of lost time against 2%, a pause of 77 ms or 1.8x a
plain copy against 1.2x, and 5.5 s to recover from a killed agent. The upload takes 4.3 s from the average
rank's only core, of which Stepmark's own threads use 0.9 s; the roofline assumes 3.5 s. That run had
`--no-avoid-slow-machines`.

### At 512 workers †

| Figure | Measured | Target |
|---|---|---|
| Projected lost time | 1.9% | 0.5%: **missed** |
| C | 1.67 s | 50 ms: **missed** |
| Pause with a direct copy, median rank (slowest rank) | 37 ms (130 ms), 1.02x a plain copy | 1.2x |
| Unpaced commit of 205 GB | 4.3 s and 7.2 s in two runs | 1.5x bare sockets, which took 7.3 s (median machine: 3.1 s) on the cluster of the 7.2 s run |
| Bytes for one checkpoint | 1.125x the state sent, 1.25x written | 1.3x sent |
| Bytes written in a run of 8 checkpoints | 2.05 TB; projected for 30 hours, 145 TB | |
| R: worker process killed | 2.1 s | 2.5 s |
| R: agent and worker killed during an upload | 5.3 s | 2.5 s: **missed** |
| R: silent machine, with a spare | 6.8 s | 8 s |
| R: leader killed | 1.7 s | 10 s |
| R: a rank hangs for 40 s | 12.9 s, then 7 repeated steps | |
| Cold restart, until all ranks have restored | 11.4 s | 30 s |
| Peak memory of agent and worker | 1,367 MB without repairs. On one machine, a repair adds 35 MB. | 1,600 MB |
| 1 MB `all_reduce` | 41 ms | Floor from latency and bandwidth: 22 ms |
| Leader's CPU | 0.2 to 0.43 core | Half a core |

The recoveries other than the first, and the cold restart, are from a run on 520 machines in which
ranks shared the coordinators' machines.

### Where the time goes

Nearly all of C is the upload's effect on the running step. It is 25 to 33 times the 50 ms of the
roofline, which assumes that a spare core hides the upload. Moving 450 MB each way
takes about 3 s of CPU on these VMs even with bare sockets, and a spare core hides only two thirds of
that. The average rank loses 1.05 s: about two thirds in the run queue behind the network's threads, and
the rest to interrupts and cache misses. The job waits for the worst-hit rank, which makes it 1.67 s. Even
a real-time worker on its own core loses 0.5 s, so about 1% is the floor for colocated storage here.

To lose less:

- Put storage on its own machines: `--no-storage` on the workers, `--agents 0` on the others.
- In a job of 64 ranks or more, add three spares, so that no rank shares a machine with a coordinator.
- Keep frozen arrays unchanged in place. With 90% of the state frozen, a tenth of the bytes are sent.

### The formula against a long run †

A run of 35 minutes on 9 machines had 19 kills at exponentially distributed times, and used the
automatic interval for M = 100 s. It lost 23.9% of its time. The formula predicts 27.3% from that run's
C, L, R and interval; it is a first-order one, and errs high when failures are this frequent.

### Faults on real machines

16 workers with 4 spares on 20 machines, in three runs with faults in sequence. All ended bit-identical
with no operator action, apart from starting the same command after a power loss. The stall excludes
repeated steps.

| Fault | Stall |
|---|---|
| A worker's machine is cut off; in one direction only † | 5.5 s; 6.3 s |
| The leader's machine is cut off, together with another | 7.3 s |
| Three machines lose power for 10 s | Until 4.1 s after they restart |
| No majority for 15 s | Until 2.8 s after the partition heals |
| Two machines are destroyed at once | 6.5 s |
| Power loss on all machines, twice | 6.6 and 6.5 s from the restart |
| A disk is throttled to 2 MiB/s for 65 s † | None; every checkpoint commits |
| A machine is paused for 40 s † | 6.2 s |
| Five clocks jump by an hour † | None |

## The pause

With a spare core, a worker pauses only for its small values. A thread copies the arrays of 1 MiB or
more while the next step computes.

- The first checkpoint of each generation is a direct copy and a dry run. It finds the arrays that a
  step leaves unchanged for 1 s per GB, and at least 50 ms. Only those are copied later, and only if
  they add up to 16 MiB.
- The kernel reports any write to such an array during the copy. The attempt is then aborted and
  repeated at a later step, and all ranks copy directly for the next 4, 16, 64, ... checkpoints. So a
  snapshot never holds a later change, and no write is blocked.
- It needs Linux 6.7 and the `userfaultfd` system call, which Docker's default profile forbids. It needs
  no privilege. Shared and file-backed memory is copied directly, and so is everything in a process that
  may have pinned memory (a device, io_uring or RDMA), because those writes are not reported.

For 400 MB the pause is 3 to 4 ms with huge pages, which NumPy asks for, and 14 to 19 ms without.
[State](#state) has the figures for the direct copy.

## Slow machines

Receiving fragments is two thirds of a machine's delay, and the job waits only for its slowest ranks.
So the slowest quarter of the machines receive no fragments from others, if the rest are faster by
enough to take a third more each.

One run of 16 workers at 35 MB/s alternated the two placements. Their steps took 1.42 to 1.68 s.

| Placement | Checkpoints | C, s | Delay of the 3 slowest ranks, s | Delay of the 10 fastest, s |
|---|---|---|---|---|
| Even | 10 | 1.47 ± 0.35 | 1.31 | 1.12 |
| Default | 9 | 1.25 ± 0.38 | 0.55 | 1.36 |

The gain in C is within the noise there. It grows with the spread of speeds: replaying the step times
of the 512-worker run, whose slowest rank took 2.06 s and whose median took 1.61 s, gives a
**simulated** C of 0.9 s.

## One machine

8 workers with 2 cores each and 8 storage nodes on the same cores, on an idle 32-vCPU AMD EPYC VM.
The systems alternate, three runs each. PyTorch writes one copy to the local disk, and its R is from
separate runs with 0.8 s steps. `baseline` is the first commit that ran the whole job.

```sh
stepmark bench --cores-per-worker 2 --storage-nodes 8 --checkpoint-steps 3 --checkpoint-count 7 \
    --fault kill --fault-count 3 --seed SEED
```

| | PyTorch | `baseline` | Stepmark | Target |
|---|---|---|---|---|
| Pause, ms | 90, 97, 99 | 71, 76, 77 | 3.0, 3.6, 3.4 | Below a plain copy (73 to 79) |
| C, raw, ms | 161, 122, 138 | 156, 36, 141 | 91, 62, 75 | 50, and half of PyTorch's: **missed** (0.54x) |
| C corrected for CPU drift, ms | 118, 142, 103 | 117, 98, 114 | 48, 29, 42 | The same: met (0.35x) |
| L, s | 1.0, 1.1, 1.1 | 1.4, 1.6, 1.5 | 1.5, 1.7, 1.5 | |
| R, worst of each run, s | 3.3, 3.7, 3.7 | 1.6, 0.7, 1.7 | 0.7, 0.8, 0.7 | Half of PyTorch's: met |
| Projected lost time, corrected C | 0.48% to 0.56% | 0.45% to 0.49% | 0.25% to 0.32% | Half of PyTorch's: **missed** (0.59x) |

The correction subtracts the change in the step's own CPU time, so it also hides any slowdown of the
step's arithmetic by the upload. Each of Stepmark's values of C is uncertain by 40 to 65 ms (95%). What
remains of C is mostly a slower state update while the uploads use the memory bus.

| Test | Result |
|---|---|
| Step overhead without checkpoints (`--bare-loop`), three runs | -3.3% to 2.4% raw, -0.5% to 0.3% corrected for CPU drift; the library's own share is 0.2% |
| TLS off and on, one run each | 0.90 and 1.68 s of CPU per part; 2.6 and 5.0 ms per 1 MB `all_reduce` |
| Control plane only: 993 processes, sleeping steps, one run † | The coordinator uses 0.21 core; L 0.6 s; R 3.1 s |

## Datasets

Measured on a shared, loaded AMD EPYC virtual machine with Python 3.11 and files in the page cache.
Ranges span three runs.

`python -m journal.experiments.dataset_formats DIRECTORY` reads one shuffled, verified epoch in
batches of 64. The first three columns divide the CPU time of all ranks by that of a plain sequential
loop with the same library. Indexing runs once. The last two are the time to start at a step.

| Input | 1 rank | 4 ranks | Indexing | First step, ms | Last step, ms |
|---|---|---|---|---|---|
| `.jsonl.gz`, 8 MB | 1.1-1.3 | 1.7-1.9 | 1.0-1.2 | 32-40 | 24-33 |
| `.jsonl.gz`, 1 GB in 16 shards | 1.0-1.2 | 1.1 | 0.9-1.1 | 50-56 | 153-169 |
| `.jsonl.zst`, 8 MB | 0.7-1.1 | 1.2-1.6 | 0.4-1.0 | 19-31 | 24-25 |
| `.jsonl.zst`, 1 GB in 16 shards | 0.9-1.4 | 1.0-1.2 | 0.7-0.9 | 41-67 | 125-166 |
| `.jsonl.zst`, 100-byte records | 1.2-1.6 | 1.2-1.5 | 0.3-0.4 | 59-64 | 63-92 |
| Tar, 6 MB | 0.5-1.1 | 0.5-1.3 | 0.5-1.0 | 116-167 | 131-165 |
| Tar, 1 GB | 0.8-1.1 | 0.8-1.0 | 1.1-1.2 | 26-40 | 25-49 |
| Arrow, 8 MB | 2.1-5.3 | 3.5-4.3 | 0.6-0.7 | 10-11 | 8-17 |
| Arrow, 1 GB | 2.5-4.0 | 3.0-4.2 | 0.4-0.5 | 29-41 | 26-27 |
| Arrow, 100-byte records | 1.3-1.6 | 1.1-1.6 | 0.1 | 26-35 | 20-47 |
| Token files, 8 MB | 0.6-0.9 | 1.6-1.9 | 0.2-0.3 | 2-3 | 2 |
| Token files, 1 GB | 0.7-0.9 | 0.8-1.1 | 0.1 | 6-7 | 5-6 |
| Mix, 8 MB | 1.4-2.1 | 4.7-4.9 | 0.8-0.9 | 30-34 | 22-33 |
| Mix, 1 GB | 1.3-1.5 | 1.2-1.6 | 0.8-0.9 | 96-104 | 289-318 |
| Packed mix, 8 MB | 1.0-1.5 | 1.1-1.4 | 0.1 | 44-63 | 21-36 |
| Packed mix, 250 MB | 1.1-1.4 | 1.2 | 0.1 | 126-143 | 154-222 |
| Parquet, 100 files of 50 row groups | 1.5-1.8 | 1.6-1.8 | 0.2-0.3 | 9-15 | 9-11 |
| Parquet, 100 files of 2,000 row groups | 1.6-1.9 | 1.6-2.0 | 0.3-0.4 | 43-71 | 61-70 |
| Parquet, 2,000 files | 1.0-1.3 | 1.2-1.4 | 0.2-0.3 | 38-128 | 30-118 |
| Parquet, 8 row groups of 50 MB | 1.6-1.9 | 2.6-3.5 | 0.0-0.1 | 441-840 | 557-621 |
| Parquet, 100-byte records | 1.8-2.3 | 2.0-2.7 | 0.1 | 30-74 | 33-151 |
| Parquet, 500 columns | 1.3-1.5 | 1.4-1.8 | 0.1 | 279-303 | 117-135 |
| Parquet, 2 of 500 columns | 0.7-0.8 | 0.9-1.5 | 0.7-0.8 | 10-17 | 14-20 |

`python -m journal.experiments.loader_throughput` measures one rank. Microseconds per record of 1 kB,
in batches of 256:

| Dataset | Loader (shuffled, verified) | Indexing | Sequential read | Sequential read and parse |
|---|---|---|---|---|
| Binary | 0.41-0.80 | 0.09-0.12 | 0.05-0.09 | |
| `.npy` | 0.48-0.62 | 0.11-0.15 | 0.06-0.11 | |
| JSONL | 2.9-3.5 | 0.36-0.46 | 0.04-0.06 | 4.7-6.3 (`json`), 1.3-1.7 (msgspec) |
| Binary on loopback S3 | 11.8-12.8 | 1.7-1.8 | 6.1-7.3 | |
| Generated | 0.10-0.12, or 2.4-2.7 with a transform | | | |

A 100 ms step that holds the GIL throughout loses 0.3 ms (generated) to 1.7 ms (local files) per
batch. A Python transform adds its own CPU time to that.

| Operation on 20,000 shards | Time | Added peak memory |
|---|---|---|
| First open, 10 kB JSONL files (reading them takes 0.25 s) | 1.5 s | |
| Open in a new process with a cached index | 0.23-0.29 s | |
| Open and first batch at any step, 9e9 generated records | 0.06-0.09 s | 42 MB |
| The same for 9e9 binary records of 16 bytes, cached index | 0.29-0.31 s | 68 MB |

## State

Measured on 2 cores of a shared AMD EPYC virtual machine with glibc 2.36, with
`python journal/experiments/snapshot_pause.py`. The pause is `capture_state` plus `write_into`,
relative to one `np.copyto` of 400 MB (23 to 38 ms). Each cell is the range of the medians of six runs.

| 400 MB in | 1 thread | 2 threads |
|---|---|---|
| 1 array | 0.97-1.05x | 0.70-1.47x |
| 8 arrays | 1.05-1.51x | 0.59-1.50x |
| 100 arrays | 1.08-1.63x | 0.60-1.02x |
| 1,000 arrays | 1.23-1.61x | 0.91-1.19x |

`GLIBC_TUNABLES=glibc.cpu.x86_non_temporal_threshold=0x100000` lowers the one-thread pause for 8 or 100
arrays to 1.03-1.17x, but your own code then takes 1.8 times as long to copy and read 4 MB.

With the argument `small`, 10,000 arrays of 1 KiB take a pause of 47 ms and a restore of 145 ms,
as many tensors 62 and 169 ms, and a module with gradients and Adam 122 and 464 ms.

A million small dicts, tuples or lists take 0.4 to 1.1 s of CPU time for a snapshot or a digest (0.6
to 0.7 times `pickle.dumps`), and 0.9 to 1.4 s for a restore (1.8 to 2.2 times `pickle.loads`), with
`python journal/experiments/small_objects.py` on a loaded machine. Other types, and lists and dicts
that have an alias, take about ten times as long.

Each snapshot checks the constants that the loop reads for changes. Medians of one run of
`python journal/experiments/variable_costs.py` on a loaded machine:

| Constant in a variable | Added to each pause | Added to each start |
|---|---|---|
| An array of 400 MB | 5 ms with write tracking (Linux 6.7), 23 ms to hash it | 21 ms |
| A frozen model of 400 MB | 24 ms with write tracking, 59 ms to hash it | 45 ms |
| A dict of 50,000 pairs | 12 ms | 74 ms |
| A list of 1,000,000 dicts | 158 ms of CPU time | 1.2 s of CPU time |

## Export

| Command | 4 ranks of 10 tensors | 512 ranks of 10,000 tensors and 1 MiB of output |
|---|---|---|
| `export` | 0.9 to 1.2 s | 17 to 18 s |
| `export --rank 3` | 1.0 to 1.1 s | 0.6 to 0.7 s |
| `archive` | 0.7 to 0.8 s | 14 to 16 s |
| `load_state`, with Python's start | 0.5 s | 0.4 to 0.5 s |

These are the ranges of three runs of `python -m journal.experiments.command_timings DIRECTORY`, on
tmpfs, on a 32-core AMD EPYC machine with a load average of about 80.

## Stragglers and long runs

One AMD EPYC machine with 32 cores, shared with other work, with default timeouts. Steps sleep in
all but the kill and load tests, so these are control-plane tests. Run the scripts from the repository root
with `python -m journal.experiments.NAME`.

Seconds by which a 40 s stall of one of 4 ranks delays the job, with a spare (`straggler_cost`, one
run each):

| Age of the newest checkpoint | Process group stopped | Worker stopped | Hung in user code |
|---|---|---|---|
| 0.5 s | 6.1 | 6.1 | 11.1 |
| 2 s | 7.5 | 7.8 | 12.7 |
| 24 s | 29.5 | 29.7 | 34.8 |
| 43 s | 40.1, waited | 40.2, waited | 40.2, waited |

| Test | Result |
|---|---|
| An agent is killed, among 4 workers of 400 MB with 2 cores each, a spare and steps of CPU work (`recovery_time`, 9 kills, some during an upload) | Steps continue after 0.45 to 0.85 s. |
| A repair of a 400 MB part | The agent's resident memory grows by 35 MB. It needs a temporary file of the part's size. |
| A cut link between two workers (`faults_in_namespaces`) | Steps continue after 10.5 s with a spare, and 13.1 s without. |
| 4 ranks of 64 MB on 2 cores with 8 or 32 busy loops and saturated loopback, 60 s (`evictions_under_load`) | No eviction and no abort. Uploads yield the CPU, so a commit takes 4 to 6 s with 8 loops, and 43 s with 32. |

After 3,000 checkpoints of 2 ranks with 4 MiB of state each on 5 storage nodes (`many_checkpoints`),
each process is within 3 MiB of its size after 1,000: 26 MiB for the coordinator, 27 for a storage node,
43 for an agent and 63 for a worker. None has more than 30 descriptors or 10 threads, the record stays
below 3.5 kB, and 98 MiB of output and the checkpoints take 218 MiB on disk.
Disk use grows with the output, which is stored at 5/3 of its size here. The event log grows by
about 360 bytes for each checkpoint.

## Coordinator load

`python journal/experiments/coordinator_scaling.py` runs the production coordinator against simulated
machines, each with an agent and a storage node. Steps take 2 s and a checkpoint commits every 30 s.
CPU time is measured and includes encoding and decoding, but not sockets or asyncio. It is a
control-plane test and gives no lost-time figure.

| Workers | Mean cores | Idle cores | CPU s per commit | CPU s per recovery | MB sent per commit | MB without the relay |
|---|---|---|---|---|---|---|
| 512 | 0.07 | 0.05 | 0.7 | 0.31 | 4.2 | 109 |
| 1,024 | 0.12 | 0.10 | 0.9 | 0.48 | 8.4 | 433 |
| 2,048 | 0.21 | 0.18 | 0.9 | 0.81 | 17 | 1,732 |
| 4,096 | 0.33 | 0.28 | 1.7 | 1.17 | 34 | 6,929 |

Each figure is from one run on a shared AMD EPYC machine under heavy load; mean cores vary by up to a
factor of 2 between runs. The figures per commit are in addition to the idle load.

## The process group

| 4 ranks | All-reduce of 4 kB | 1 MB | 25 MB | DDP step with 50 MB of gradients |
|---|---|---|---|---|
| This group | 1.2-1.8 ms | 2.5-3.2 ms | 44-55 ms | 186-225 ms |
| Gloo | 2.0-3.6 ms | 2.7-4.0 ms | 34-43 ms | 205-217 ms |

Each cell spans three medians, measured over loopback on 6 cores of a loaded AMD EPYC virtual machine
with `journal/experiments/ddp_sums.py`.

## Encryption

`--trusted-network` turns encryption off. On 2-core VMs that saves about 0.55 CPU seconds per machine and
checkpoint of 400 MB, and a tenth of the checkpoint's cost.

## Watching for global draws

Watching takes about 0.16 ms of CPU time for each batch (measured), in addition to the
figures under Datasets.

## Report

For 3,000 commits and 13 failures, the HTML report has 54 kB.

## 50 workers, shortly before release 0.2.0

One run of commit 1468024, with 50 workers on 51 AMD EPYC VMs that have 2 cores and 8 GiB each. Their
traffic is encrypted, and passes through user-space tunnels on the same cores. Each machine runs
[`stepmark node`](../docs/benchmark.md#many-machines) with `--steps 215 --hash-rounds 3600 --near-end`.
To get samples, there is a paced upload every 14 steps, and one local snapshot between two of them.
The output was correct.

| Figure | Measured | Target |
|---|---|---|
| Pause of a worker for a snapshot, median | 13 ms | |
| C, 8 samples | 1.9 ± 0.7 s | |
| c, 12 samples | 0.15 ± 0.22 s | 0.05 s |
| L | 14.6 s | |
| Step time over the median machine's work | 1.27 to 1.36 | |
| Peak memory of a worker's machine | 1.8 GB | 2.0 GB |

| Share of failures that lose a machine | Projected lost time | Target with 2% spares |
|---|---|---|
| All | 2.1% | |
| A quarter | 1.5% | 1.25% |
| None | 0.9% | |

Each fault occurred once. Its whole cost includes the repeated steps, which are more at the automatic
intervals. After a worker's or an agent's death, R includes the commit of the local snapshots.

| Fault | R, s | Whole cost, s |
|---|---|---|
| A worker is killed | 6.6 | 14.7 |
| An agent is killed | 8.5 | 19.0 |
| A worker is paused for 40 s | 5.0 | 22.3 |
| The leader is killed | 2.2 | 12.2 |
| Everything is killed and started again | 9.0 | 35.2 |

## Release 0.3.0 with 512 workers

These figures are from one 14-minute run of commit dee850d on 537 AMD EPYC VMs with 2 cores and 8 GiB each.
Their speeds differ, and their encrypted traffic passes through user-space tunnels on the same cores.
Later commits of 0.3.0 change only archives, `verify` and messages.
Each machine ran [`stepmark node`](../docs/benchmark.md#many-machines) with fixed intervals, to get more samples:

```sh
--checkpoint-steps 24 --snapshot-seconds 46 -- --steps 290 --hash-rounds 3800 --near-end
```

Through four faults, the output and the final state equalled those of a model of the job, bit for bit.
A step took 2.18 s, of which the median rank waited for about 0.5 s. The leader chose
[gated uploads](../docs/architecture.md#uploading-while-ranks-wait) after two paced ones.

| Figure | Measured | Target |
|---|---|---|
| C, 8 checkpoints | 0.17 s (-0.50 to 0.83) | 0.3 s |
| C, corrected for changes in the slowest rank's CPU time | 0.49 s (0.02 to 0.97) | |
| Of C: the mean rank's delay; added time in the exchange | 0.13 ± 0.05 s; 0.08 ± 0.12 s | |
| L | 33 s | About 30 s |
| c, 6 snapshots; the mean rank's delay | -0.03 ± 0.14 s; 0.064 ± 0.016 s | 0.05 s |
| Pause for a snapshot; for its digests in the next step | 24 ms; 14 ms | |
| R of a killed worker, with the commit of the local snapshots | 8.1 s | 8 s |
| R of a silent machine, from its last message | 7.7 s | 8 s |
| R of a machine whose processes are killed; of a killed leader | 2.6 s; 2.3 s | |
| The leader's CPU time between checkpoints; a standby's | 15.5% of a core; 10% | 15% |
| Peak memory of a worker and its agent | 1.8 GB | |

Each R is a single sample. C is smaller than the noise of the steps, so the run cannot tell whether it
meets its target. The projections use the mean rank's c, and the R of a silent machine and of a killed worker.

| Projected lost time | With C = 0.17 s | With the corrected 0.49 s | With 0.97 s | Target |
|---|---|---|---|---|
| p = 1 | 0.9% | 1.3% | 1.7% | 1.1% |
| p = 1/4 | 0.7% | 0.9% | 1.1% | 0.8% |

The [trial restore](../docs/check.md) cost 41 s, and one batch of moves 12 s. In a 30-hour run they add 0.05
percentage points. Each further batch adds 0.01, and is made only if it is expected to repay twice that.

Gating needs waits, and fast machines that receive for the slow ones, so a job on ten machines gains little.
The slowest ranks wait too little to send their whole state, and what they send during a step delays the job.

## 0.4.0 against 0.3.0

Both releases ran this command alternately, three times each.
It has 8 workers of 400 MB, on one idle AMD EPYC machine with 32 cores.

```sh
stepmark bench --fault kill-worker --cores-per-worker 2 --storage-nodes 8 --hash-rounds 1000 \
    --step-seconds 0.4 --checkpoint-steps 10 --checkpoint-count 2 --seed 7
```

| Median of the runs (least to most) | 0.3.0 | 0.4.0 |
|---|---|---|
| Median pause for a snapshot | 64 ms (62 to 81) | 81 ms (65 to 83) |
| Median L | 3.5 s (3.5 to 4.3) | 3.2 s (3.2 to 4.2) |
| R of a killed worker | 0.66 s (0.59 to 0.67) | 0.91 s (0.89 to 0.93) |
| The whole command | 76 s (71 to 77) | 71 s (66 to 77) |

The ranges overlap, except for R. [journal/bugs](bugs/) gives the cost of each fix, also for
archives and datasets, which this command does not measure.

## Release 0.5.0 with 480 workers

One 18-minute run had 480 workers and 20 spares. Each machine ran [`stepmark node`](../docs/benchmark.md#many-machines) with the defaults, apart from
fixed intervals for more samples, and `--allow-change arithmetic` for the unequal processors:

```sh
--checkpoint-steps 30 --snapshot-seconds 46 -- --steps 320 --hash-rounds 3800 --near-end
```

Through a killed worker, a destroyed machine, three moves and the trial restore, the output and the final state equalled those of a model of the job, bit for bit.
A step took 2.5 s, of which the median rank waited for 0.9 s.

| Figure | Measured | Target |
|---|---|---|
| C, 7 checkpoints | 6.6 s (4.7 to 8.5) | 0.3 s |
| Of C, the mean rank's delay | 1.2 s (0.4 to 2.0) | |
| Median L; the [effective L](../docs/benchmark.md#interruptions) | 19 s; 12 s | 15 s effective |
| c, 6 snapshots; the mean rank's delay | 0.65 s (0.04 to 1.25); 0.07 s | 0.05 s |
| The median rank's pause for a snapshot | 28 ms | |
| R of a killed worker; of a machine whose processes are killed and whose disk is lost | 2.9 s; 4.9 s, one sample each | 7 s |
| Peak memory of a machine | 2.1 GB | |
| Projected lost time, p = 1 | **3.6%** (3.1 to 4.1) | 0.95% |
| The same, p = 1/4 | 2.8% | 0.75% |

A silent machine adds the failure timeout of 5 s to R. [Gated uploads](../docs/architecture.md#uploading-while-ranks-wait) cost 1 s in one sample, and 8 to 10 s
in two in which starved machines were last. The leader then chose paced uploads, at 4.5 to 7.4 s. Gating needs waits, and fast machines that receive
for the slow ones, so a job on ten machines gains little.

## 475 workers, between 0.5.0 and 0.6.0

One [16-minute run](time-profile-after-tails.md) of commit ebaba7fa had 475 workers and 24 spares. Each machine ran [`stepmark node`](../docs/benchmark.md#many-machines) with the defaults, apart from
fixed intervals for more samples, no trial restore, and `--allow-change arithmetic` for the unequal processors:

```sh
--checkpoint-steps 26 --snapshot-seconds 30 -- --steps 235 --hash-rounds 3800 --near-end
```

Through killed workers, the loss of 5% of the machines, notices and a power loss of all, the output and the final state equalled those of a model of the job, bit for bit.
A step took 2.5 s, of which the median rank waited for 0.9 s.

| Figure | Measured | Target |
|---|---|---|
| C, 7 checkpoints | 5.4 s (2.3 to 8.6) | 0.3 s |
| L, gated; paced; paced after a loss or notice | 43 to 46 s; 10 to 11 s; 14 to 31 s | 15 s |
| A commit that the job waits for: at its end; in a recovery; after notices | 5.6 s; 6.7 and 7.6 s; 10.6 and 13.6 s | 6.5 s |
| c, 10 snapshots; the mean rank's delay | 0.6 s (0 to 1.5); 0.13 s | 0.05 s |
| The median rank's pause for a snapshot; for the first after a restart | 30 ms; 50 to 60 ms | |
| R of a killed worker, which commits the local snapshots | 7.4 and 8.5 s | 9 s |
| R of a machine whose processes are killed and whose disk is lost; of 24 such machines | 2.3 s; 5.6 s | 9 s |
| Peak memory of a machine | 2.0 GB | |
| Projected lost time, p = 1 | **3.5%** (2.4 to 4.3) | 0.95% |
| The same, p = 1/4 | 2.6% | 0.75% |

A silent machine adds the failure timeout of 5 s to R. Three [gated uploads](../docs/architecture.md#uploading-while-ranks-wait) cost 3 to 11 s, nearly all through the one or two
most starved machines, and four paced ones 3 to 9 s. Gating needs waits, and fast machines that receive for the slow ones, so a job on ten machines gains little.

[On the same 68 machines](tails-comparison.md), a commit that the job waits for took 7.3 s against 9.4 s in 0.5.0, and R of a killed worker 7.7 s against 10.9 s. C was equal within the noise.

## Other jobs on many machines, shortly before 0.5.0

These are single runs of commit ba91155f, in which a gated upload could exceed the release's 48 s.

| Job | C | Projected lost time, p = 1 |
|---|---|---|
| [64 workers](comparison-64.md#on-contended-hosts-for-050), paced | 5.2 s (3.4 to 7.0) | 3.3% |
| `torchrun` with `async_save` at its best rate, on the same machines | 5.9 s (4.6 to 7.2) | 4.0% |
| Ten workers without spares: synthetic; FSDP2; DDP | 4.1 s; 2.4 s; 5.1 s, from one sample | 2.9%; 2.2% and 3.6% without R |

A [preemptible fleet](preemptible-fleet.md#the-second-run) had 64 workers of 0.1 to 2.5 GB, `--prestart` and a set-up of 70 s. Its output was right through
a killed worker, a notice and a partitioned machine. C was 18 s (14 to 23), and gating gained nothing. With an interruption every 30 minutes, the projected
lost time is **17%**, against a target of 6%.

## The control plane, shortly before 0.5.0

Steps sleep in these runs, and parts have 1 MB or take no time, so they give no lost time.

| Figure | [3,936 ranks on 500 VMs](large-fleet.md), commit 6f010b48 | [16,384 emulated ranks](leader-scaling.md#the-second-pass), commit 413dbe8a |
|---|---|---|
| A commit | 5.9 s (4.5 to 12.1), with a step of 2.5 s | 3.1 to 4.9 s |
| The leader's share of a core between commits | 0.2 | 0.33 |
| R of a killed worker | 6.5 s | |
| An election | | 2.2 to 2.4 s |
| `status` | 0.7 to 1.0 s | 0.5 to 0.8 s |
| `verify` | 13 s | |
