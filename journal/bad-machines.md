# A bad machine is not a bad job

## Problem

0.2.0 counted failures by step, in the leader's memory, and retried a rank where it had failed. Measured with
`python -m journal.experiments.bad_machines FAULT`, one run each, with 4 ranks in `stepmark node` launchers on
one host. All but the fourth have 2 spares, and every finished run had the expected output.

| Fault | 0.2.0 | Now |
|---|---|---|
| One machine raises `OSError(5)` from step 300 | Fails in generation 3 | Finishes after one rollback |
| One machine loses its shards | Fails at once | Finishes after one rollback |
| One machine's worker is killed every 3 s | Moves after 3 rollbacks here, and after 6 in an earlier report | Moves after 2 |
| An agent is killed every 12 s, with an interval above a minute | Nothing commits after step 7 | After the third kill the interval is 1.5 s, and the commit lags by 1 to 7 steps |
| S3 replies 503 for six minutes | `running`, then exit 1 | `waiting` within 5 s, with the URL and the error; no failure |

## Whose failure it is

The control record holds a log of failures. The decision to fail the job, the moves and the quarantines are
functions of that log, so there is no state that a new leader could lack, and no quarantine to undo.

| Option | Why not |
|---|---|
| Fail when the error repeats on a second machine | One bad spare would fail the job. The third attempt is allowed anyway, so it goes to a third machine. |
| Blame the rank that reports first | With a bug in all ranks, the fastest machine is always first, so the bug seems to follow it. A repeat now waits until each rank has failed or is blocked. |
| Quarantine after two failures | Random crashes would quarantine every machine. The threshold is relative to the median machine. |
| Wait for every quarantine if there is no spare | A machine that crashes every 12 s still allows progress. The job waits only after 4 failures without a checkpoint. |
| Three attempts for SIGKILL too | With long steps, unrelated kills share a step. The price is 12 attempts for a step that always runs out of memory. |
| Retry every `DataError` as it is | Before the first checkpoint, the retry lists the files again, and would finish without the lost shard. It must now have the same input fingerprint. |
| End the generation when the store is down | Each attempt loses work. The worker waits instead. A rank that the others wait for is still replaced [if they reach the store](unattended.md), because its machine's network may be at fault. |

## Intervals

M is the least mean gap of the last k or more failures, if that is below the configured M. A minimum is biased
low, which costs a job whose failures do have the configured rate. Simulated, with 4,000 exponential gaps of
mean 3 h, C = 1 s and no recovery time:

| k | Lost time |
|---|---|
| No adaptation | 1.35% |
| 2 | 1.41% |
| 3 (chosen) | 1.39% |
| 4 | 1.38% |

With k = 2, each machine that is quarantined would also shorten the interval.

## What testing found

- Each leader continues the log's clock, which only record writes stored. A waiting job wrote nothing, so with a
  leader that died every 7 s the quarantine never ended: 2 of 150 seeds. A wait now forces a write every T.
- An outage holds the job at one step, so unrelated crashes seemed to repeat there and failed the job: 2 of 3,000
  seeds. A failure during an outage is now counted, but is no evidence.
- On real processes, a bad machine got a rank back, because its worker had loaded sooner than a healthy one's.

## Limits

- An outage that the job's own client meets, as in a `TorchLoader` dataset, is an ordinary exception.
- If most machines are bad, or a rank's machine and two spares in a row, the job fails.
