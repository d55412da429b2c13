# The duration of a gated upload

## Problem

On [the preemptible fleet](preemptible-fleet.md), no upload was gated, and a paced one cost 16 s. The leader gated only if the largest part fit
into the median rank's waits within 36 or 48 s, limits that were derived for 400 MB. It also paid for two paced checkpoints first.

## Decisions

| Question | Rejected | Chosen |
|---|---|---|
| The duration | Limits in proportion to the bytes: the largest rank would need minutes, which lose more than they save | The least lost time among durations that differ by a factor of 1.2 |
| What the permit carries | One rate: a small part then has a short deadline, and a part that has grown an unbounded one | The duration. Each rank divides it among its objects by their sizes. |
| A part that exceeds its waits | The late schedule, which has twice the peak rate | A steady rate from the start |
| Receiver weights | The same reserve for every sender | A reserve in proportion to the machine's bytes |
| The first gated checkpoint | The third, after a paced sample | The second, by the model. Its quiet steps are also the baseline of the first one's paced sample. |
| A commit that something waits for | The schedule, which may now take minutes | `stepmark checkpoint`, a stop, a drain and a requested snapshot end the gating. The trial's checkpoint is paced. |

`upload_model.py` predicts the bytes that each machine sends during its steps, for three equally likely rates in the waits. The delay is 2 s for each GB of the
worst machine, 4 s for each GB of the mean one, and 20 ms for each step. With no waits that gives 3.0 s at 400 MB and 13.6 s on the preemptible fleet, where
2.0 to 3.7 s and 16 s were measured. The constants were fitted to those runs, so that is no test. The ratio of the measured to the predicted paced delay scales them.

The lost time uses the interval that the leader will choose, which is at least 1.5 L. With a recovery that finishes the attempt, the mean time until a part is durable
counts for 80% of the losses, a share that is a guess. If some machine has only one buffer, no local snapshot is possible during the upload, so process failures count too.

**Gating from the first checkpoint** was not built. It follows the first step, when no wait has been measured. A job with a free core now gates once.

## Simulation

```sh
python experiments/gated_replay.py experiments/machine_speeds.csv fleets
```

All figures are **simulated**, as C in seconds and the lost time without recoveries. Holders are free while they wait, so the low rate stands for busy ones.
"Dear" triples the delay of bytes that are sent during steps, from the 0.57 s for each part that was measured at 45 MB/s.

| 511 ranks of 400 MB | 70 MB/s in waits | The same, dear | 200 MB/s | The same, dear |
|---|---|---|---|---|
| 43 s, as before | 0.59, 1.38% | 1.52, 2.01% | 0.30, 0.95% | 0.61, 1.26% |
| **64 s, chosen** | 0.49, 1.33% | 1.05, 1.77% | 0.27, 0.92% | 0.35, 1.02% |
| 64 s, steady | 0.58, 1.40% | 1.23, 1.87% | 0.34, 1.00% | 0.63, 1.29% |
| 130 s | 0.48, 1.56% | 0.58, 1.61% | 0.24, 0.90% | 0.24, 0.90% |

The mean time until a part is durable changes by at most 1 s. The price is L, which grows from 47-50 s to 54-70 s.

| 64 ranks of 0.1 to 2.5 GB, a loss each hour | 70 MB/s in waits | The same, dear | 200 MB/s | The same, dear |
|---|---|---|---|---|
| 27 s, late | 6.0, 6.7% | 17.4, 11.0% | 4.5, 5.8% | 12.3, 9.1% |
| 44 s, chosen, late | 5.0, 6.6% | 15.1, 10.6% | 4.2, 6.0% | 11.6, 9.2% |
| **44 s, chosen, steady** | 4.7, 6.5% | 13.7, 10.1% | 4.2, 6.0% | 11.6, 9.0% |
| 130 s, steady | 4.2, 8.4% | 11.1, 11.1% | 3.1, 6.9% | 8.2, 9.0% |

In the same model, the measured paced upload (C 16 s, L 31 s, durable after 18 s) loses 10.0%.

**I expected long uploads to remove most of the 16 s. They do not pay.** The benchmark's largest ranks also have the most state to rewrite, so they are the slowest and
hardly wait. Their own sending costs 3.3 GB x 1.14 s = 3.8 s at any duration, which alone loses 4.6%. So gating gains only as far as a slow, steady upload that spares
the holders is cheaper for each byte than a burst. That was [measured at 400 MB](upload-pacing.md), and the simulation only assumes it.

## What else assumed a short upload

| Mechanism | Finding |
|---|---|
| The attempt's progress timeout | It had a constant of 48 s. It now adds the duration, and starts again without it when the gating ends. |
| Leases of gates and checkpoints; the holders' timeouts | They depend on the step, or not on the upload. A paused stream has no timeout. |
| A drain of a machine without a rank | It completes only after the open upload, so it now ends the gating. |
| Local snapshots with three buffers | They continue during the upload. |
| With one buffer | They wait for the commit. The model counts that. |
| `worker.request_checkpoint()` during an upload | It ends the gating only once a local snapshot's permit lets it take its snapshot. Regular requests limit the later durations to 80% of their interval. |

## On real machines

The sections above describe the first version, ba91155f, which allowed 400 s. One run of each job **measured** it on two-core VMs, with 64 ranks and a fixed interval.
Some hosts were contended: their rank took up to 3.0 s for 1.8 s of CPU time, and was last in most steps of an upload.

| Job | Gated | Paced |
|---|---|---|
| 0.1 to 2.5 GB | Durations of 76 to 132 s, with 95 to 97% of the bytes in waits. Raw C was 21 s (11 to 31, 3 samples). | 16 s and L = 31 s, in the earlier run |
| 400 MB | 69 and 81 s, with 99% in waits. The leader estimated 10.6 s, and returned to pacing. | Raw C was 5.2 s (2 samples), and L 17 s. |

**The model and the simulation were wrong: bytes that move in waits are not free on contended hosts.** A step of a gated upload took 0.15 to 0.4 s longer, not 0.02 s.
The large ranks also waited more than I had simulated. So the model expected long uploads to remove nearly all of C, and filled the interval with them.
These runs cannot tell whether the delay follows the duration or the bytes. A shorter upload is better in both cases.

| Fault | Change |
|---|---|
| Uploads of minutes | L is again limited to 48 s. A part that does not fit is still gated, at a steady rate. |
| The duration ignored the gated samples | What they cost beyond the prediction counts as a delay of each step. Its least value is 30 ms, and more if paced uploads are dear. |
| The leader estimated 3 to 4 s. By the step logs, its samples were about 1, 3, 20, 25, 22 and 5 s, the first two against slow quiet steps. | A trimmed mean replaces the median, and gives about 11 s for them. |
| An interval of steps seemed longer after a slow upload, so the next left no quiet step | It is computed from the quiet steps. |
| A local snapshot one step before a scheduled checkpoint had no successor's permit yet, so the checkpoint was skipped | The ranks wait longer for it, and otherwise request the checkpoint. |

The simulated choices are now 43 s at 400 MB, as before the model, and 37 s for the preemptible fleet, with 5.9 to 10.2% lost time against 10.0% for pacing.
**Nothing has yet shown that gating gains with gigabytes.** If it does not, the leader returns to pacing from its samples.
