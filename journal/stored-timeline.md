# A timeline that outlasts the leader

## Problem

The report was built from `events.jsonl`, which only the leader's machine has. After the loss of that machine it showed
13% lost for 22%, no event named the machine, and `status` could not say what a failure had cost.

## Options

Sizes are for a generated log of 30 hours, 3,000 commits and 534 machines.

| Option | Size | Verdict |
|---|---|---|
| Copy each event to the standby coordinators | 1.5 MB with 13 failures | Lost with those few machines, and a new standby needs a protocol to catch up |
| Keep the events in the control record | The same; 5.4 MB with 1,506 failures | Unbounded, and every node syncs the whole record at each write |
| Keep the *result* of the events in the record (chosen) | 10 kB; 58 kB | Bounded, and an archive copies it with the record |

The leader feeds each event to the builder that reports use, which takes 28 µs, and stores the builder's state with each
write, which takes 0.9 ms. Totals by cause and machine are never thinned. Details are: 100 samples of each series, the 100
longest interruptions, and 1,024 machines. The job's exception text stays out, because archives leave the cluster.

Three things are not in a record unless the leader adds them:

- **A commit's own event** follows the write that holds the manifest. A second write for each commit would double the
  writes, so the stored copy includes the commit and the outcome in advance. They count only if that record commits.
- **When steps resumed**, and the start and end of a store outage. Each starts a write.
- **How far the ranks got** before the leader died. Periodic writes would cost every node a sync. The standby has the
  agents' heartbeats, so it takes the step and the stall from them before it fences the ranks.

## Measurements

`python -m journal.experiments.stored_timeline SEED` runs 6 launchers on one host. It kills an agent at a random step,
and later the leader's launcher, whose directory it deletes. The reference is rank 0's clock: its wall time less the
last execution of each step. Steps sleep, so this is a control-plane test of the accounting, and no lost-time figure.
Odd seeds have local snapshots.

| Seconds lost to failures, seed | 0 | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|---|
| Reference | 13.81 | 12.26 | 4.91 | 14.01 | 10.16 | 8.32 |
| Stored timeline | 13.81 | 12.14 | 4.91 | 13.95 | 10.15 | 8.26 |
| All losses in the surviving event logs | 0.05 | 0.06 | 0.10 | 0.04 | 0.03 | 0.05 |

The first reference was 0.3 to 0.9 s higher, because it counted the time between two steps as lost.

With 534 machines, `experiments/coordinator_load.py --idle-only` gave the leader 17.0%, 14.9% and 15.7% of a core before
the change, and 16.0%, 15.5% and 15.1% after it, in alternating runs on a loaded host. Launchers' polls omit the history.

## Limits

- The clocks of successive leaders must agree. Their difference is added to the failover's cost.
- If a whole launch is killed, the time since its last write counts as downtime, and not as repeated steps.
- A machine that dies together with the leader's is listed as dead, but is charged no failure.
- A failure during a store outage is counted, and its cost goes to the outage. An outage is charged to a machine only
  if its rank is evicted for it.
- The timeline of a job of 0.2.0 starts at its first launch with this release.
