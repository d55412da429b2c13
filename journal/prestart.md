# Running the set-up ahead

## Problem

Every generation calls the job's function in a new process. With 60 s of set-up, each kill, lost machine and drain stalled the job
for 60 s more, and with 20 s of it and frequent faults, goodput fell from 73% to 0.5%. [A fork](standby-or-fork.md) or a reused
process would avoid that, but neither gives a generation the state of a cold start.

## Decision

A standby calls the function with a *forecast*: the worker count, the versions of the input rules and, except in a spare, the rank.
It has no `Session`, which owns the listener, the progress page and the output. So nothing in it can step, emit or reach a peer.
The first use of the session blocks until the assignment.

| Question | Choice | Rejected |
|---|---|---|
| Who compares the forecast with the assignment? | The agent's state machine. It sends the assignment only to a process that waits for one. Errors, exits and hangs before then are no failures of the job, an unfinished set-up survives further elections, and the simulator runs the same code. | The process. Its exit after a mismatch would look like a failure, and a second fault would kill a set-up that was nearly done. |
| Has a standby read its rank? | Always. Ranks seldom change agents. | Tracking reads, which misses native code and child processes. |
| How does a spare wait for its rank? | `os.environ` blocks on the value. An audit hook blocks the start of a program. Native code finds `unassigned`. | Leaving `RANK` unset: `get("RANK", 0)` in a child would silently be wrong. |
| `init_process_group` in a spare | PyTorch gets rank 0 during the call, and the group's virtual `getRank` blocks afterwards. | Blocking in the call, which precedes most set-up. |
| File datasets | Indexing is a collective, so it waits. No file list is read early. | Opening them as module-level code does. Their fingerprints differ there. |
| Other files and late imports | A [tracer](#reads-below-python) notes the inode, size and mtime of each file that is read. | Comparing the module-level code with the disk. After an edit, that would discard the only process that has the launch's code. |
| A fork | It waits. | A child that outlives the set-up could never get the assignment. |
| A hang | Three times the longest measured set-up, which the leader tells the spares. | CPU idleness, which a download shows too. Discarding every unfinished set-up, which loses most under frequent faults. |
| Memory | The standby is admitted against the rank's projected peak, and counts as used but reclaimable. | Adding it to the peak: a job without spares would wait for a machine while its standbys held the memory that a second rank needs. |
| Without the option | The set-up starts when the leader asks for the local snapshots, since every old worker has then been killed. | Starting at the worker's death. The election takes tens of milliseconds, and the job may be ending or moving that rank. |

The first version compared ctime. In the DDP experiment, a hard link that something else made to a file of PyTorch changed it, both
standbys were discarded, and one kill stalled the job for 94.6 s.

The simulator's first run discarded every standby. Its snapshots had no input fingerprint, which means version 1 of the rules, while a
standby that starts before the first commit assumes the latest. The comparison was right, and the model was changed.

## Reads below Python

The first version saw opens with an audit hook. That missed PyArrow, safetensors, tokenizers and child programs, which are the
ordinary readers, and also listings, tests of existence, and the `stat` by which an import accepts a cached module.

| Option | Verdict |
|---|---|
| Discard if anything changes in the directories that the job could name | Any string can name a file. The job's own logs would discard every process, and a walk of a data directory would delay each recovery. |
| inotify, or unprivileged fanotify | They need the directories in advance, and miss other machines' writes to a shared file system. |
| A seccomp filter that notifies the agent | It stops only at the chosen calls, but cannot be removed: each open of every later step would wait for the agent. |
| `LD_PRELOAD` | It needs a compiled library, and misses static programs and direct system calls. |
| Stop the set-up at a child program or a native reader | Loading the weights is what the option is for. |
| **`ptrace` from a child, until the assignment** | It sees every thread and descendant, needs no capability, and ends with the tracer's exit. If it is forbidden, the process is discarded. |

Measured with `experiments/elastic_fleet/tracing_cost.py` on one core of a loaded machine, in three alternating runs:

| Set-up | Plain, s | Traced, s | The comparison in the recovery, ms |
|---|---|---|---|
| Empty | 0 | 0.03, 0.03, 0.05 | 1 |
| 100,000 system calls | 0.02 | 2.4, 2.2, 2.7 | 1 to 2 |
| Importing a model of `transformers` | 3.4, 3.7, 3.5 | 6.6, 8.7, 7.9 | 29 to 43 |
| `from_pretrained` and a forward pass | 0.32, 0.36, 0.36 | 0.44, 0.47, 0.40 | 1 to 2 |

None of these was discarded. Not seen: network services, opens through io_uring, and a change that keeps the inode, size and mtime or
that a network file system's attribute cache still hides. The AArch64 numbers were checked against the kernel's header, and not run.
The test machine has no Yama.

## Results

Measured with `experiments/elastic_fleet/prestart.py`: 2 ranks and 2 spares as `stepmark node` commands on one 32-core virtual machine.
Other work kept its load average between 110 and 220. Steps and set-up sleep, so these are control-plane tests. The variants ran side by
side, not alternately. A lost machine's processes are killed, so no failure timeout is included. Each cell lists the longest time
between two steps, in seconds, for every run.

| Job | Set-up | Kill | Lost machine | Drain |
|---|---|---|---|---|
| NumPy | None | 0.26, 0.14, 0.17 | 0.20, 0.51, 0.13 | 0.83, 0.45, 0.22 |
| NumPy | 60 s | 60.2 | 62.1 | 70.6 |
| NumPy | 60 s, `--prestart` | 0.24, 0.22, 0.42 | 0.30, 0.28, 0.85 | 0.60, 0.96, 1.38 |
| DDP | None | 0.65, 0.71, 1.15 | 1.68, 0.36, 1.15 | 1.00, 1.39, 2.22 |
| DDP | 60 s | 60.6 | 60.5 | 60.7 |
| DDP | 60 s, `--prestart` | 0.77, 1.56, 0.75, and the 94.6 above | 0.62, 0.59, 0.71 | 0.97, 1.77, 0.80 |

The set-up adds at most 0.5 s to a median. The output of the runs with the option equalled that of a run without faults, except that the first
DDP run never ended: after the 94.6 s, no standby started again, because a discard in a recovery barred the whole new generation.
Workers and standbys are now counted separately.

**With the tracer**, at e1760333, the variants ran side by side on four cores of a host at a load of about 80. All outputs equalled the reference.
DDP without a set-up was not run again.

| Job | Set-up | Kill | Lost machine | Drain |
|---|---|---|---|---|
| NumPy | None | 0.22, 0.24, 0.14 | 0.25, 0.25, 0.29 | 0.50, 0.53, 0.41 |
| NumPy | 60 s, `--prestart` | 0.24, 0.23, 0.13 | 0.18, 0.22, 0.17 | 0.56, 0.42, 0.43 |
| DDP | 60 s, `--prestart` | 0.57, 0.40, 0.37 | 0.49, 0.37, 0.28 | 0.75, 0.59, 0.68 |

So every whole stall is below the 1 s that the set-up may add.

**The overlap alone**, simulated with a 5 s set-up and a 4 s commit of local snapshots: a kill stalls the job for 5.3 s instead of 9.1 to 10.2 s.

**Cost**, measured with `prestart_cost.py` in three alternating runs: one pinned rank, a 200 MB state, and 10 s of CPU time in the set-up.

| | Without | With |
|---|---|---|
| The standby's memory | 30 MB | 231 MB |
| CPU time of a step, once the standby waits | 227, 230, 225 ms | 222, 226, 201 ms |
| Wall time of the loop | 109, 149, 171 s | 120, 209, 89 s |

The load hides the one-time delay of the steps, which is projected to be the set-up's CPU time. The cost of a promoted spare's audit
hook was not measured.

**`torch.compile`**, for a 2-layer Transformer with one cache for each machine, and without `--prestart`. All outputs equalled the reference.

| | Kill (warm cache) | Lost machine |
|---|---|---|
| Compiling in the first step | 27, 22 | 270, 149 |
| Filling the cache at module level | 10, 35 | 3.8, 9.3 |

In one process on one core of a less loaded machine, the first forward and backward pass took 2.9 and 2.7 s with a warm disk cache,
and 0.26 and 0.46 s after the recipe. So the recipe beats a warm cache. The stalls above were not measured again.

The recipe is at module level because the compiler starts programs, at which a prestarted spare waits for its rank.

## Not built

- A spare that is downloading a suspected rank's part still waits for the assignment at its first read of the rank.
- A changed file is found only at the recovery, although the process could have been replaced earlier.

## Standbys without a rank

On 68 machines of 8 GiB, with states of 0.1 to 2.5 GB, 20 agents had no room for a standby, because the benchmark's standby creates its
state before `worker.steps`. One such agent makes every recovery wait for the whole set-up, so `--prestart` gained nothing there.
I had assumed that snapshots on the disk would leave the room; a rank of 2.5 GB with a standby needs 3.25 copies.

| Option | Result |
|---|---|
| No standby, as before | Each interruption costs the set-up: 3.3 points on the preemptible fleet (projected) |
| Start one without a rank, and end it if memory gets short | Rejected: memory is sampled once a second, and a cgroup may kill the whole container |
| **Start one without a rank if what the worker allocated before it read `worker.rank` fits** | The code after that read runs after the failure, as on a spare |

The measurement is of that moment, not of the peak before it, as for the whole worker.

That alone changed nothing on the same 68 machines. The standby was compared with a peak of three buffers although the machine kept one,
and the discard that precedes the move to the disk used up the generation's only attempt. With both corrected and one retry, 66 agents had a standby.
The other two had states of 1.7 GB, where four copies barely fit, and probably used their retry before the snapshots moved. A second
retry did not help: in the next run, both agents used all three attempts within the first five steps. Until the first snapshot, the projected peak assumes three buffers of the
worker's size, which left them within a few megabytes of the limit. Each discard freed almost nothing, the next sample found room again, and then they had no standby for 20 minutes.

So a set-up of up to 128 MiB may now use half of the reserve: it starts and stays whatever the projection says, unless the memory is nearly used up now. Larger ones are retried
without a limit, at doubling intervals. I have not run that on those machines.
