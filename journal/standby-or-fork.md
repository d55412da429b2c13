# A standby process, or a fork from a template

## Problem

Every generation starts in a fresh process, and importing a PyTorch job takes almost 4 s of CPU time. Two designs
keep that out of a recovery:

- **Standby.** The agent keeps a second process that has imported the job, uses it once, and starts another.
- **Fork.** One template process imports the job, and forks for each generation.

A fork is cheaper. Does it give each generation the same initial state as a cold start?

## Method

`python journal/experiments/standby_or_fork.py` implements both without the agent. Each process imports the worker's
modules and a small job, and calls `gc.freeze()`. The PyTorch job imports `torch` and `torch._dynamo`, and its step is
one Adam update of a 64 x 64 layer.

Measured on a 32-core AMD EPYC virtual machine with Python 3.11 and PyTorch 2.13. Other work kept the load average
at 30 or more. Cells are the median and range of five alternating runs.

## Cost

| | NumPy, standby | NumPy, fork | PyTorch, standby | PyTorch, fork |
|---|---|---|---|---|
| From the request to the function's start | 0.2 ms (0.1-0.5) | 4.8 ms (4.1-8.7) | 0.6 ms (0.1-2.4) | 19 ms (11-23) |
| To the end of the first step | 0.5 ms (0.4-0.6) | 6.0 ms (5.2-9.7) | 8.3 ms (7.2-9.3) | 33 ms (25-38) |
| Anonymous memory (PSS) of the worker and the waiting process | 49 MB | 26 MB | 454 MB | 234 MB |
| CPU time of the import | 0.28 s per generation | 0.27 s once | 3.7 s per generation | 3.8 s once |

In an earlier run, at a load average of up to 130, the PyTorch fork took 30 ms (20-204) and the standby 0.6 ms
(0.1-4.2). The fork's memory is a lower bound: a longer job copies more of the template's pages.

## Exactness

Each job creates one object at module level, and its function uses it in two successive generations.

| At module level | The function | Standby | Fork |
|---|---|---|---|
| An empty list (control) | Appends, and reads the length | 1, 1 | 1, 1 |
| A tensor after `share_memory_()` | Adds 1 | 1, 1 | **1, 2** |
| A socket with `ab` pending | Receives a byte | `a`, `a` | **`a`, `b`** |
| An open file | Reads a line | 91 bytes, 91 bytes | **91 bytes, 0 bytes** |
| `random.seed(0)` | Draws 16 bits | 55340, 55340 | **14626, 34977** |
| A `ThreadPoolExecutor` that has run a task | Submits a task | Returns | **Hangs** |
| A PyTorch operation on 2 threads | Sums a tensor | Returns | **Hangs** |
| An unseeded random constant | Reads it | 60183, 9542 | **64855, 64855** |

"Hangs" means no result in 5 s. In the last row, equal values are the hazard: a trial restore from the same template
would pass, and the first resume on another machine would fail.

All the suspected hazards are real. A fork's `random` differs from the seeded one even in the first generation, because
CPython reseeds it in the child. The file is at its end after one line, because the first child's buffer read ahead.

## Decision

The standby. A template could restore the state of `random` and the file offsets, but not threads, sockets or shared
mappings. Detecting those and falling back to a cold start would make two recovery paths.

The standby also starts sooner. It costs 220 MB more for each PyTorch rank, plus a second copy of whatever the job
loads at module level, and one import for each generation. A failure that comes before the next standby has loaded
waits for the rest of that import.
