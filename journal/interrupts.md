# Interrupts and reused workers

All figures are measured on a shared 32-core machine with a load average of 30 to 40, unless they say otherwise.

## The stall of seed 30155

A worker was killed while the others were still importing `s3fs`. In the next generation rank 0 never reached its
first step. The guess was that the asynchronous `Rollback` had left a lock held. It was no lock. `fsspec.asyn.get_loop`
stores its new event loop in a global, and starts that loop's thread three lines later. An exception in between leaves
a loop that nothing runs, and every later S3 call waits for it forever. Only rank 0 stalled, because only it lists files.

The interrupt was already held back during imports, which concentrated it on the milliseconds after one. A script
interrupted the construction of an S3 dataset after a random delay of up to 6 ms, each time in a new process. The
record has no stacks, so this is a reproduction of the symptom at the same point, not a dump of that process.

| Rule | Trials | Event loop dead afterwards |
|---|---|---|
| Anywhere but in an import or a finalizer | 400 | 10, all on those lines |
| The rules below | 400 | 0 |

Seed 30155 now passes, as do seeds 31,000 to 31,040. A replay does not repeat the timing, so the regression test sends
the signal from inside `Thread.start`.

## Where an interrupt is safe

Any library has such windows, and so has a job that fills a module-level cache. That one is worse: the next generation
computes with a half-filled table.

| Option | Verdict |
|---|---|
| Raise only in `Worker` methods | Safe, but a survivor first finishes up to a whole step. |
| Replace every interrupted process | Safe, but 3 to 4 s with PyTorch, and the replay check loses its digests. |
| Fork from a clean copy of the process | Not built. A fork loses module-level threads, and the interface promises the same process. |
| Refuse in functions that name a mutable global | Not built. It would refuse every job that reads a configuration dict. |
| Check the stack, and compare the module-level objects with a step boundary | Chosen. |

A `Rollback` at a step boundary is always permitted. So an interrupt is as safe as that one if no library is in the
middle of a call, and the job's own long-lived objects are as they were at a boundary. Frames that were already on the
stack at the boundary, such as a decorator's, are unwound either way and do not count. A `torch.nn` forward pass is let
through, since it can last as long as the step and keeps its state in the model.

The comparison is a digest of what the job's globals refer to. It is taken at boundaries whose index is a power of two,
and at others if it costs under 2 ms and 0.1% of the time. A costly digest on a timer would hit some rank of 512 in
every step, and all ranks would wait for it.

Refusing is not enough for a loop of library calls, where nearly every signal arrives inside the library. The handler
then installs a trace function on the job's frames, which raises when the next iteration starts. Raising at the
library's return would be earlier, but would fall between `acquire()` and `try`, or between
`torch.set_grad_enabled(False)` and the `with` that it opens.

Milliseconds from the assignment until both of 2 ranks are back in the function, in 3 s steps; 7 rollbacks each, with
both versions running at the same time:

| The step is a loop of | Before | After |
|---|---|---|
| `hashlib.sha256` | 8 to 13 | 10 to 14 |
| `time.sleep` | 6 to 11 | 10 to 13 |
| `numpy.linalg.svd` | 12 to 38 | 18 to 37 |
| `json.dumps` | 16 to 96 | 24 to 57 |
| PyTorch forward and backward | 114 to 160 | 144 to 189 |
| The same with a module-level model | 129 to 186 | 138 to 172 |

My first measurement showed rollbacks of 1 to 2 s. The script had read the event log before the assignment was in it.

Two kinds of job now recover more slowly: one whose step is a single long library call, and one that changes a global
early in each step. They run to their next `Worker` call, or are restarted after the failure timeout. Two gaps remain:
a library's global setting that the job changes and restores by hand, and the inside of extension objects.

## The backstop

The coordinator waits 5 minutes for a first step, because it cannot tell a hang from a slow start. A reused process
knows how long it was idle in its earlier starts. After twice the sum of that and the failure timeout, with no CPU use
and no wait for a peer or a restore, it prints its stacks and exits. Its successor is not watched, so a slow start costs
one restart at most. A rank that is half way there when the generation ends exits too; otherwise ranks that hang alike
would each use up one of the permitted exits. A hang inside a step is left to the straggler rule.

## Memory over many generations

A worker grew by about 25 MB for each generation in a run of 512 ranks. With 2 ranks and 36 rollbacks I could not
reproduce that rate. Threads and descriptors stayed constant, and so did Python objects, apart from 4 for each
generation with DistributedDataParallel. What grew was freed memory that glibc keeps, presumably in the arenas of each
generation's new threads. The worker now calls `malloc_trim` after it has unwound.

| Anonymous MB on entering the function, generations 2 to 35, one run each | Before | After |
|---|---|---|
| The benchmark's dataset of 9 billion records | 51 to 79, no trend | 26 to 53, no trend |
| DistributedDataParallel, then on Gloo | 259 rising to 449 | 225 rising to 288, level from generation 14 |

## Garbage collection during the import

Importing PyTorch ran 629 collections. With a threshold of a million allocations there is one, before the freeze.
Five alternating runs:

| | Collections | CPU until the function is called | Anonymous memory |
|---|---|---|---|
| Default threshold | 0.86 to 1.17 s | 3.56 to 4.83 s | 220 MB |
| One collection | 0.36 to 0.46 s | 3.27 to 3.86 s | 227 MB |

Three earlier pairs, which measured only the total, showed no gain within their noise. Dropping the last collection
would save 0.4 s more, but would freeze any cyclic garbage of the job's own loading, however large.

## A machine that was paused while the job ended

Nobody is left to tell it the result. A launcher listens on its coordinator's port while it runs, so refused
connections show that the launchers are gone, though not why. Exiting on refusals alone would end 509 machines while
the other three reboot. So only a launcher that saw a gap in its own clock, and no quorum since, gives up: with exit
code 1, after 2 minutes of refusals. One of five machines, paused through the end of a job, exited 120.1 s after it
woke. A machine that was cut off sees the same as one whose coordinators reboot, and still waits.

## Reading output

`output` read one segment at a time. It now keeps 16 reads in flight. With 512 ranks of 8 segments of 128 KiB on 5
storage nodes, three alternating runs each:

| | Sequential | 16 threads |
|---|---|---|
| Over loopback, with a simulated round trip of 2 ms | 14.6, 15.7, 14.7 s | 5.8, 6.2, 6.5 s |
| From the run directory | 9.4 (cold), 2.6, 2.5 s | 7.4, 6.2, 5.0 s |

Threads only contend for the GIL on local files, so those stay sequential. The 21 s on 512 machines was not measured again.
