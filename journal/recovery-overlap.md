# The restore during a recovery's commit

## Problem

A killed worker stopped a job of 480 ranks of 400 MB for 15.0 s. The limit is about 5 s, and the target 9 s.
`experiments/time_profile/report_recoveries.py` gives this **measured** timeline from [that run](time-profile.md). Triples are half of the ranks, 90% and the last.
The rows after the assignment come from CPU samples that are 0.5 s apart.

| Seconds after the kill | What ended | What it waited for |
|---|---|---|
| 0.09 | Detection | The worker's exit |
| 0.46 | The election, with its write-back | Three rounds on 500 nodes |
| 0.50 / 0.52 / 0.57 | The standbys have called the job's function, and the uploads have begun | |
| 5.2 / 6.9 / 10.9 | The uploads | |
| 11.8 | The read-back | |
| 12.39 | The commit and the assignment | The manifest and the record |
| 12.46 / 12.50 / 12.60 | The check of the buffers | |
| About 13.3 | The ranks have mapped their states' pages and connected | The slowest rank. The mean one needed 0.16 s of CPU time. |
| 14.95 / 14.97 / 15.01 | The restore | The slowest rank again. The mean one needed 0.7 s of CPU time, 60% of it in the kernel. |

So 3.1 s were outside the commit, and 2.6 s of those followed it. I had expected waits for ticks and a slow first step, and found neither: each decision followed its
cause within 0.1 s, and the first step took 3.5 s, beside 3.6 and 3.0 s for the next two. The processes and their set-up were already hidden.

In the other recoveries of that run, steps began 1.0 to 2.3 s after the last download had ended. The restore of the slowest rank is the same cost there.

## Decision

While the commit runs, each agent gets a *provisional* assignment: the one that the commit will give it, and the digest of its part. The worker connects,
restores the snapshot and waits inside `worker.steps`. After the commit, the leader derives the assignments again from the record. If they are equal, one directive
releases the workers. Otherwise a new generation replaces them. The same holds for an adopted attempt. [The protocol](../docs/internals/protocol.md#provisional-assignments) has the rules.

| Question | Choice | Rejected |
|---|---|---|
| Where does the worker wait? | At the end of `worker.steps`, so only `load_state_dict` sees an uncommitted state | At the first batch. The code in between may write files from the state. |
| Does a `RankGroup` exist meanwhile? | No. A worker's failure stays in its agent's report, and is diagnosed after the commit. | A group, which would abandon the commit for a failure that does not endanger it |
| How is the state discarded? | With the process, by a new generation | New workers in the same generation: a rank would run twice in it, and peers refuse that |
| What if the prediction is wrong? | The comparison costs a generation | Trusting it. A later field of `Assignment` could silently keep its provisional value. |
| When may the worker read the buffer? | After a check against the seal, which replaces the check after the commit | After its own upload. The last rank's restore would then still follow the last upload. |
| A long set-up | Above 4 T, the job restores after the commit, as before | A withdrawal would repeat it. If a tenth of the commits fail, 25 s of set-up cancel a gain of 2.5 s. That tenth is a guess. |

**Running the steps during the commit** was not built. It would break the promise that a restart uses the newest committed checkpoint. Its gain is also smaller than it looks:
a step beside an upload at full speed took 5.9 s instead of 3.15 s, so a commit of 6.5 s would hide about 3.5 s of work. That is a **projected** 0.03% of the time at one failure in three hours.

Two smaller changes:

- **The prefault covers regions from 64 KiB** instead of 1 MiB. In the benchmark's state, 43,000 of 100,000 pages were in smaller arrays, and the restore faulted them in
  one by one after the first barrier: 0.37 s in the kernel, against 0.10 s for the 57,000 that were populated.
- **A spare downloads the part of an evicted or quarantined rank** as soon as that is stored. An agent that holds one of the snapshots never does, since a download overwrites buffers.

## Results

All are **measured**, and every output equalled the model's.

### Real machines

One run of each version, with the faults listed. The newer one (`39bcc88d`) also has the shorter commits, so only the time after the assignment is this change's.

| From the assignment to the last rank's first step, s | 0.5.0 | `39bcc88d` |
|---|---|---|
| 64 ranks of 400 MB on 68 starved VMs, killed worker | 1.36, 1.48 | 0.28, 0.16 |
| The same, two destroyed machines | 3.52 | 1.92 |
| 9 ranks of 0.2 to 1.8 GB on ten VMs, killed worker | 7.01 | 0.08 |
| The same, a destroyed machine | 8.50 | 6.84 |

R of the killed worker fell from 10.8 and 10.5 s to 9.1 and 7.3 s on the 68 VMs, and from 32.0 to 17.3 s on the ten. The second and fourth rows are mostly shorter because the downloads ended earlier.
**Projected** for 480 ranks: R is the commit plus 0.7 s, so the target needs a commit of 8.3 s.

### One machine

Four cores of a shared host, with three alternating runs of each variant:

```sh
tc qdisc add dev lo root tbf rate 4gbit burst 2mb latency 10ms    # in a network namespace
python journal/experiments/recovery_overlap.py NAME=SOURCE... -- --workers 2 --cores-per-worker 2 --hash-rounds 800 --step-seconds 0.4 \
    --checkpoint-steps 16 --snapshot-seconds 1 --checkpoint-count 0 --no-trial-restore --spares 2 \
    --fault kill-worker --fault lose-memory --fault notice --fault kill-worker
```

| Seconds | Before | Only the prefault | With provisional assignments |
|---|---|---|---|
| Killed worker: R | 3.66, 3.73, 3.90, 6.25 | 3.69, 3.67, 3.77, 5.11 | 3.44, 3.18, 3.19, 3.18 |
| After the assignment | 0.54, 0.53, 0.66, 0.57 | 0.39, 0.41, 0.44, 0.44 | 0.04 each |
| Lost memory: after the assignment | 0.84, 0.75, 0.92 | 0.50, 0.68, 0.63 | 0.52, 0.74, 0.68 |
| Notice: after the assignment | 0.80, 0.98, 0.81 | 0.83, 0.70, 0.59 | 0.90, 0.64, 0.64 |
| Killed worker whose rank then moved: after the assignment | 1.26, 1.31 | 1.00, 0.99 | 1.12, 1.07 |

The 5.11 had a commit of 4.2 s instead of 3.0. The 6.25 had 2.5 s outside the commit, whose cause I did not find. The last row led to the early download, which was measured with
`--state-skew 0.5 --step-timeout 3 --fault hang`:

| Seconds | Without it | With it |
|---|---|---|
| The rank of 200 MB moves: after the assignment | 0.63, 0.60 | 0.04, 0.04 |
| Its commit | 3.12, 3.21 | 3.51, 3.62 |
| The rank of 600 MB moves: after the assignment | 1.43, 1.47, 1.52, 1.46 | 1.12, 0.95, 1.10, 1.13 |
| R of both | 7.1 to 8.7 | 6.8 to 8.5 |

All transfers share one limited link there, so the download takes from the commit most of what it saves. Its gain in R is within the noise, and was not measured on separate links.

### Costs

- **Without an idle core, nothing is gained.** With four ranks on four cores and no limit on the link, the commit grew by the restore's CPU time.
  R was 3.57, 2.84, 2.83, 2.79, 2.93 and 2.98 s before, and 2.94, 2.95, 5.09, 3.72, 2.74 and 2.58 s after. The two worst are from one run, with commits of 4.4 and 3.4 s instead of about 2.4.
- **A failed commit costs more:** an election, an import without a standby, and the set-up again. So does a drain of a rank's machine during the commit.
  The job then counts one more failure for its intervals. That time was not measured.

## What remains

| Wait | Measured | Why it stays |
|---|---|---|
| The commit | 6.9 to 8.6 s on 68 VMs | The promise needs it. |
| For an agent that has closed its connection, if the others have a newer local snapshot | T/2, which is 2.5 s. The restore's 1.5 to 1.9 s follow it. | The leader cannot tell a dead launcher from a killed relay, whose machine still has the snapshot. A provisional assignment for the rollback would hide the restore, for a projected 0.015% of the time. A silent machine has no such wait. |
| A spare's download | 1 to 5 s at full size, and up to 7 s for spares that had yet to touch their buffers, before the first commit | The slowest spares had lost half of their CPU time to their hosts. |
| The downloads of a restart of all machines | 4.0 / 4.9 / 7.6 s | The last two receivers had lost half of their CPU time. Many before them idled for a slow holder, but an earlier read of parity would not help the last. |
| A generation that ends before the standbys have started | An import: 1.6 s on a starved VM | Standbys start after the first step, so that they do not delay the restore. |
| The barrier before the restore | The slowest prefault, and then the slowest copy | It also serves the ranks that index a dataset. Without it, such a rank could wait 30 s and then index alone. |

## Mistakes

- The first version also gave provisional assignments to a launch with another worker count, and indexed past the set. A planted bug of the simulator showed it.
- It took the longest set-up of no agents when all had been lost, which crashed the leader. A random sweep of the simulator found that.
