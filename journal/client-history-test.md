# Clients' requests under faults, and notices during uploads

A tester, a model, ran these on real processes and four cores of a host with much steal time. Each machine had its own namespaces.
The states were small and the steps slept, so they test the control plane.

## The history of requests

Eleven random schedules ran on 5 to 7 machines, for up to 6 minutes each: seeds 1 to 5, 11 to 13, 21, 22 and 31. Seeds 21 and 22 had the fix of `83216863`.
Their 99 faults were power losses that discard unsynced writes, wiped disks, kills, pauses, partitions, drains, and notices that often expired.

| Request | `status` | `checkpoints` | `pin` | `export` | `checkpoint` | `output` | `verify` | `stop` | `rollback` | `drain` |
|---|---|---|---|---|---|---|---|---|---|---|
| Recorded | 2,975 | 319 | 382 | 278 | 157 | 126 | 64 | 14 | 8 | 7 |
| Succeeded | 2,975 | 263 | 269 | 228 | 99 | 105 | 64 | 8 | 8 | 6 |

Only a leader's answers to `status` were recorded. A new checker compared each export, output and each of 282 restores with the job's closed form.
It also checked that no commit, generation, pin or milestone was retracted, and the commands' exit codes. It found each of eight errors that were planted in a record.

No state or output was wrong, and nothing confirmed was lost.

| Seed | Report | Cause |
|---|---|---|
| 21 | An agent crashed, also in a rerun. | [A read beyond the last stripe](bugs/gated_read_past_end.md) |
| 5 | The job waited for a quorum. | After a notice had left five voters, two were wiped as a third restarted, which exceeds the redundancy. Without that restart, the job finished. |
| 12, and that rerun of 5 | A milestone was missing. | The client had unpinned it, which the checker overlooked. The corrected checker passes both records. |

## A notice and a retried object

One rank had a link of 10 Mbit/s, and an upload took about 16 s. Times are from the notice to the command's exit, in uploads.

| Case | With `1ebadbab` | Its parent |
|---|---|---|
| A notice at 60% | 1.6 | |
| The same, and two storage nodes restart 2 s later | 2.5 and 2.7. A notice of 2 expired, and 65 steps were repeated. | 1.3 |
| A notice at 80%, and a holder is paused 2 s later | 3.2 | 2.2 |

So [that fix](bugs/retry_replaces_finished_upload.md) costs about one upload if the rank's own link is the limit. Eight more runs signalled up to all seven machines, and lost a holder, the leader or the worker, or let the notice expire.
Each kept its state, output and pin.

The fix also made [a first object count as half of the upload](bugs/first_object_counts_as_half.md), in 2 of 2 runs. The ranks moved after 1.1 uploads with its parent, and with `83216863`.

## Leads

- In one run, a holder lost its power 2 s into a stop. The attempt was aborted only 20 s later, as `a storage node failed after it acknowledged a fragment`, and another upload followed.
- A rank with a slow link sometimes sent its object twice without any fault, the second time with a narrower code.
- Not tried: archives, file datasets, failure domains of several machines, and more than 7 machines.
