# Measuring the cost of a checkpoint, and checking the result

Two problems. C should be tens of milliseconds, while a 2 s step varies by about 100 ms on a shared
host. And a run of 512 ranks is too expensive to repeat only to learn whether it was right.

All figures are measured on one 32-vCPU AMD EPYC guest that other programs were using (load average
80 to 120 during the 8-worker runs). They compare methods; they are not the system's performance.

## Checking a run

| Option | Cost for 512 ranks x 200 steps | Decision |
|---|---|---|
| A second, failure-free run, as the PyTorch baseline does | The whole cluster again | No. It also repeats any bug that both runs share |
| A model that repeats each rank's work | 102,400 steps x 2 s = 57 CPU-hours (computed) | No |
| A model of a hash chain, and a closed form for the state | 16.5 s on one core | Chosen |

Three choices make the model cheap:

- The MD5 work has a constant input, so the model runs it once. Its digest still enters the chain.
- A rank sends `pattern * a + b` with small integers, so the float32 sum is exact and the model needs
  one vector per step, not 512. The price: the benchmark does not test the order of the reduction.
- The state is the initial value XOR a running key, so each rank checks its own 400 MB. The XOR alone
  would miss a step applied three times with one key; the chain gives every application a new key.

The arrays start uninitialised and are filled only if nothing was restored. Filling them on every call
would add the random generation to R, and would hide a frozen array that a restore skipped. The price
is that the fill counts as part of step 0, against the straggler timeout.

## C

| Option | Result |
|---|---|
| The pause alone | 63 ms where the whole delay was 840 ms (8 x 400 MB, 1 core each). It misses the upload |
| Two runs, with and without checkpoints | Not built. The baseline's three runs of it range from 0.10 to 0.40 s |
| Busy against quiet steps of one run, raw | 0.84 s, 95% interval 0.26 to 1.43 (5 samples) |
| The same, minus the slowest rank's work CPU time | 0.76 s, 0.40 to 1.11 |

Both of the last two are reported. The correction narrowed the interval by 1.7x here, and by 2.3x in
a run of 2 x 20 MB (10 samples), but by only 1.2x in a run with 2 cores per worker, where the noise
was waiting for a core rather than CPU speed. It also hides slowdown through shared caches.

A step is timed between exchange ends, on each rank's own clock. Ranks leave an exchange together, so
the durations add up to wall time whichever rank was late and whichever timing files are lost.

## What went wrong

- **Dropping intervals with no quiet step.** With an 8 s interval and L at 5.8 s (11.5 s at worst), only
  3 samples were left, and the dropped ones were the slowest checkpoints. Such an interval now borrows
  the nearest quiet steps, and the default interval is 6 steps, not 4.
- **Counting cores to detect oversubscription.** In one run with a core pair for each rank, 1.8 s of
  work took up to 6.4 s, because other programs used the same cores. The label now also depends on the
  work's share of a core in quiet steps. It uses the median, so bursts of foreign load still pass.
- **A gate that hid the fault.** The last step waits for a file so that a short job cannot outrun its
  faults. A hang injected there was never detected, correctly: all ranks were slow. The other ranks
  now pass the gate during a hang.

## Lost time against the formula

| Run | Faults | Measured | Predicted |
|---|---|---|---|
| 2 x 20 MB, 0.1 s steps, exponential kills, 18 s | 3 | 12.8% | 15.7% |
| 8 x 400 MB, 1 core each, 123 s | 1 | 22.6% | 19.1% |
| 8 x 400 MB, 2 cores each, 114 s | 1 | 21.6% | 17.0% |

So few faults show only that the two are computed on the same scale. Validating the formula takes a
long run with `--mean-fault-seconds`.
