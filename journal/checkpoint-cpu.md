# CPU time of a checkpoint and of a restart

## Problem

On 534 two-core VMs, a 400 MB part cost its agent 0.8 s of CPU time and the storage nodes 1.1 s. That sets the
commit latency, and 7.5 s of the 11 s in which a job recovers from a killed worker.

```sh
taskset -c 0,1 python -m journal.experiments.checkpoint_cpu [--mb-per-second 40] [--call-isal]
```

The figures are CPU milliseconds for one part in an 8 + 2 code, encrypted, over loopback, with both processes on the
same two cores. The machine was a 32-core AMD EPYC VM with a load average of 30 to 80, so the L3 cache and the disk
were contended. Variants alternated on each of three pairs of cores, and each run is the median of 3 parts. "Paced"
limits each connection to 40 MB/s in the kernel, so that packets arrive one at a time. Nothing here used a real network.

## Result

| | Agent before | Agent after | Storage before | Storage after |
|---|---|---|---|---|
| Ungated upload | 518, 557, 561 | 428, 520, 570 | 427, 456, 466 | 290, 322, 329 |
| Ungated, paced | 497, 518, 549 | 442, 490, 513 | 605, 637, 655 | 378, 395, 422 |
| Gated upload, gates open | 624, 712, 743 | 590, 651, 665 | 472, 493, 498 | 399, 446, 447 |
| Gated, paced | 712, 745, 751 | 575, 602, 664 | 694, 717, 723 | 475, 488, 493 |
| Read-back | | | 123, 125, 133 | 59, 64, 67 |
| Download | 272, 283, 293 | 205, 253, 269 | 563, 902, 950 | 302, 311, 367 |
| Download, paced | 366, 421, 430 | 299, 309, 336 | 272, 275, 623 | 251, 285, 307 |

The wall time of an unpaced, ungated upload fell from 1.34-1.56 s to 0.60-0.85 s, and that of the read-back from
1.09-1.37 s to 0.65-0.72 s.

## Passes over the bytes

The roofline is the same library call on data in the L2 cache, or in memory if the pass has to read it from there.
"In place" is approximate: it comes from cProfile, whose times include preemption.

| Agent's pass | MB | Roofline | In place | Outcome |
|---|---|---|---|---|
| Seal | 400 | 21 | 27 | Needed |
| Copy into the stripe | 400 | 12 | 40 | Needed, see [changed-buffers.md](changed-buffers.md) |
| Joins before and after pyeclib, in 32 KiB chunks | 500 | 0 | 35, and 12,000 lookups of ranges | Removed |
| pyeclib, which copies its input and its output | 400 | 30 | 55 before, 90 now | ISA-L itself takes about 10 |
| Stream digests | 500 | 9 | 20-30 | Stored in the trailers |
| Block digests, compared with the seal | 400 | 7 | 25 | Needed |
| Encryption | 500 | 40 | 100, and up to 50 in Python | Noise limits a record to 64 KiB |
| Socket calls | 500 | 105-170 ([idle VMs](encryption.md)) | 210-260 | Halved in number |

| Storage node's pass | MB | Roofline | Outcome |
|---|---|---|---|
| Socket calls, wake-ups and GIL hand-overs | 500 | 50-95 (idle VMs) | One wake-up for each 512 KiB, two if gated |
| Copies of partial records | Up to 64 KiB for each read | 0 | Rare, because a read is a whole batch |
| Decryption | 500 | 40 | Needed |
| Digests of the write and of the read-back | 1,000 | 18 | Needed |
| Direct write | 500 | 3-33 (idle VMs) | From huge pages |
| Direct read | 500 | Not measured | Into huge pages |
| Page faults of new buffers | 20 | 0 | Removed: there were 5,120 |

The agent's upload is at 2 to 2.5 times its roofline of 200 to 270 ms. The storage node, with the read-back, is at
2 to 3.5 times its 110 to 190 ms. Most passes take 2 to 3 times their time in the cache, so cache misses are the likely cause.

## What each change gains by itself

Each was added to the ones above it. The figures are medians, and the agent's vary by about 50 ms.

| Change | Gain |
|---|---|
| A batch of records holds 512 KiB. It held 136 bytes less, so each round took a second call and packet. | Storage, paced: 604 to 578, within the noise |
| `SO_RCVLOWAT` delays the wake-up until a batch has arrived | Paced: storage 578 to 518, gated 651 to 566; the agent's download 411 to 310. Unpaced: nothing. |
| pyeclib encodes the stripe copy in place | Nothing: 515 to 523. Kept, because the copy no longer imitates a view of the object. |
| The sender chooses its next stream in one pass | Gated: 597 to 568, within the noise. With the row above, it halves the Python calls. |
| Direct I/O uses pooled huge pages | Write 446 to 325, gated 491 to 376; read-back 107 to 51 |
| An encrypted read of a fragment uses direct I/O | Storage: 338-709 to 332-378; wall time 384-631 to 405-429 |

- The wait for a batch ends after 0.1 s. Otherwise the socket's timeout would treat a slow link as a silent one.
- [recovery.md](recovery.md) found direct reads slower than `sendfile`. That compared 4 KiB pages with a send that
  copies nothing. An encrypted send copies anyway, and allocating page cache probably caused its slow runs. Plain
  connections keep `sendfile`, and shared objects keep the page cache, because every rank reads them.
- I expected the removed joins to save 100 ms. pyeclib's own copies of a 4 MiB stripe became slower by about as much as the joins cost.

## Not adopted

| Option | Gain | Why not |
|---|---|---|
| Call the wheel's ISA-L through ctypes (`--call-isal`) | Agent: 469 to 408, gated 568 to 513 | It depends on a private file name |
| One send buffer for all streams of a thread | 15 ms in isolation, nothing in an upload | |
| Encode the copy in chunks of 16 or 32 KiB; hash and send each range right after its copy | Nothing | |
| Send the local fragment in clear | Projected: 10 ms at each end | A second kind of connection |
| Compute a download's block digests on arrival | Projected: under 20 ms | The last pass also verifies reconstructed data |

## Frequent checkpoints and kills on two cores

```sh
taskset -c 0,1 python journal/experiments/restart_cpu.py
```

4 ranks with 160 KB each run 400 steps, with 80 checkpoints and 8 killed workers. The cores are oversubscribed, so
this is a control-plane test. The figures are CPU seconds of three alternating runs.

| | Total | Workers | Their count | Storage | Agents | Coordinator |
|---|---|---|---|---|---|---|
| 0.1.0 | 13.2, 13.6, 14.2 | 6.2-6.8 | 12 | 4.2-4.5 | 2.6-2.7 | 1.1-1.2 |
| Before | 26.2, 27.5, 28.6 | 16.4-17.7 | 36 | 4.9-5.5 | 2.9-3.3 | 2.1-2.2 |
| After | 25.6, 26.3, 26.6 | 15.4-15.8 | 36 | 5.1-5.4 | 3.1-3.2 | 2.1-2.2 |

A worker no longer imports `asyncio` (13 ms) or, for a NumPy job, `importlib.metadata` (12 ms). It resolves the path of
each library directory, where it resolved that of each of 500 modules (about 20 ms, by subtraction).

**This is a miss: 1.9 times the CPU time of 0.1.0, down from 2.0.** That release reused the survivors' processes. Now
each rank starts one for each generation, and imports are 60% of the workers' samples: 0.23 s for each process, of which
NumPy takes 0.07 s and msgspec 0.025 s. The rest of the profile is flat: snapshots with their check of variables take
6%, and the start of the loop 4%.

### A second attempt

Each variant's imports ran at the same time on one core, 25 times, because consecutive runs differed by 40%.

| Change, added to those above it | CPU time of a worker's imports: median (quartiles) |
|---|---|
| Each input format is imported at its first use, which may be in a recovery | 0.975 (0.96-0.99) |
| 12 internal dataclasses become structs, which generate no code | 0.943 (0.92-0.96) |
| NumPy is imported before msgspec, which loads `typing_extensions` and its slower patches of `typing` | 0.919 (0.88-0.94) |
| The floor: only Python, NumPy and msgspec | 0.505 (0.45-0.56) |

| Three alternating runs, at a load average of about 30 | Total | Workers | Ratio to 0.1.0 |
|---|---|---|---|
| 0.1.0 | 14.1, 13.9, 14.2 | 6.5-6.7 | |
| Before | 29.1, 30.3, 30.7 | 17.2-18.3 | 2.06, 2.18, 2.16 |
| After | 28.2, 24.1, 28.6 | 14.3-16.5 | 2.00, 1.73, 2.01 |
| After, with `experiments/forked_workers` | 18.9, 18.8, 20.9 | 6.9-8.0 | 1.34, 1.35, 1.47 |

Three earlier rounds gave 1.97 to 1.99 before, and 1.61 to 1.91 after. The imports explain only about 0.9 s, or 0.06 of
the ratio, so the rest of the difference is probably noise. **It remains a miss.**

With no kill the ratio is 1.4, in one run. That part is spread over the standby's import, the check of variables, the
holders' second confirmation round and its reports. `perf` and `py-spy` show no single cause worth removing.

The experiment forks each worker from a template that has imported Stepmark and NumPy, but not the job, so the hazards in
[standby-or-fork.md](standby-or-fork.md) do not apply. It reaches the ratio of a run with no kill. It is not adopted:

- The generations of a rank share one address layout. The trial restore and `stepmark check` could then pass a job that
  depends on `id()`, which fails on the first other machine. A cold start for those would be a second recovery path.
- It saves 0.25 s for each rank and failure, which the standby spends outside the recovery, and nothing of PyTorch's 3.7 s.
- Each rank has one more process, and a worker must outlive the process that forked it. My first version bound it to that
  process in a race, which killed workers at random.
