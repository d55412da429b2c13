# Metrics that are committed exactly once

## Problem

A job that wrote TensorBoard events itself got 116 points for 100 steps, because a recovery repeats steps. `worker.emit` is exact, but
it needs a parser, shares one stream with the job's results, and fails the replay check on a clock reading.

## Options

| Option | Cost | Verdict |
|---|---|---|
| A list in the saved state | Every snapshot grows with the job, and a reader downloads a whole part. | Rejected, not built |
| A second stream for each rank | The manifest, the output index, compaction, repair, archives and resizes would each need a second key. | Rejected, not built |
| Frame every `emit` and `log` | Stored jobs have unframed output, so each reader needs the offset at which framing began. | Rejected, not built |
| Marked records between the emitted bytes | Readers scan for a marker, and `metrics` reads the emitted bytes too. | Chosen |

No coordinator or storage code changed. The first plan escaped the marker in emitted bytes, which needs the previous call's tail, also across a restore.
Seeding each record's checksum with its offset removed the escaping: emitted bytes are a record only if they are a copy of one at its own offset.
A record never spans segments, so a reader keeps no state between them, and resumes after a gap.

Records are left out of the replay check and of `stepmark check`. Their sizes may differ between executions, so the check's trace counts emitted bytes only.

## Measurements

One million calls with three values each, 74 MB stored. One run each, on three cores of a machine with a load of about 55.

| Operation | Time |
|---|---|
| One call of `worker.log` | 7.6 µs |
| `metrics --format jsonl` | 4.6 s |
| `metrics --format csv`, 3 million rows | 8.0 s |
| `metrics --format tensorboard` | 23 s |
| `report` | 6.4 s |
| `output`, which skips every record | 1.6 s |

TensorBoard's own writer computes its checksums in Python. It was kept, because `--follow` pays only for new values.
