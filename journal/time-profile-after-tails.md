# Where the main job's time goes after the changes to the tails

One **measured** run of `ebaba7fa`: 475 ranks of 400 MB and 24 spares on 499 two-core VMs, and one more for a client. **The full size is 512 ranks, but 500 machines were the most available.**
The output, with each rank's final state, equalled the model's. So did the output of each earlier call that answered.

**These hosts stole less than those of [the first profile](time-profile.md):** 0.97 s from the last rank's machine in a quiet step, against 2.74 s. So the two runs do not show a change's own gain.
[tails-comparison.md](tails-comparison.md) alternates both versions on the same machines.

```sh
# On each machine, beside sample_machine.py. The client runs watch_job.py. The scripts are in experiments/time_profile/.
PYTHONPATH=probes python journal/experiments/many_machines/run_stepmark.py ... --workers 475 --checkpoint-steps 26 --snapshot-seconds 30 --no-trial-restore \
    --allow-change arithmetic --origin-time T --fault kill-worker:320:320 --fault kill-worker:48:48 --fault destroy-machine:42:42 --fault notice:70:70:24 \
    --fault destroy-machine:85:85:24 --fault notice:25:25:24 --fault notice-all:70:70 -- --steps 235 --hash-rounds 3800 --near-end
python report_time.py RESULTS_DIRECTORY      # also report_totals.py, report_faults.py and report_costs.py
```

The raw data is not in the repository.

## The targets

| | 0.5.0 | Target | Now | On the same 68 machines | Result |
|---|---|---|---|---|---|
| 1. A step | No gain from moves | 5% shorter | No change's gain was seen. | 2.45 → 2.53 s, on two groups | **Missed** |
| 2. Lost time, p = 1, **projected** | 3.6% | 0.95% | 3.5% (2.4 to 4.3) | 3.2 to 3.3% → 3.4 to 3.5% | **Missed** |
| 3. A commit that the job waits for | 10.3 to 12.0 s | 6.5 s | 5.6 s at the end, 6.7 and 7.6 s in recoveries, 10.6 and 13.6 s after notices | 9.4 → 7.3 s | **Met only at the end** |
| 4. R of a killed worker | 15 s | 9 s | 7.4 and 8.5 s | 10.9 → 7.7 s | Met |
| 5. Steps after a loss | 28% longer | 5% longer | 55% after one machine, 43% after 24 | 9% → 19% | **Missed, and worse** |
| The bytes of repairs | 1.46 TB | Half | 0.04 TB, and a checkpoint of 0.25 TB for each loss | Equal, with that checkpoint | **Met only without it** |
| 6. A notice of 30 s to 5% | No rank moved | All move, one step repeated | All ran elsewhere after 15.6 s, and one step was repeated. | The pause fell from 11.3 to 5.0 s. | Met |

## The run and its limit

| Seconds | | First profile |
|---|---|---|
| **The run** | **963** | 1,235 |
| **The limit** | **384**: 235 steps of the mean rank's 1.57 s and an exchange of 0.03 s, 4 s to start, and one upload on bare sockets | 386 |
| The mean rank's work in those steps | 370 | 372 |
| Waiting for the last rank, and the exchange, in those steps | 211 | 369 |
| From the first fault to the last recovery, beyond the steps. 65 whole steps were repeated. | 342 | 414 |
| The start, and the checkpoints outside that stretch | 40 | 80 |

Without faults or checkpoints, a step is 1.54 times its limit.

## Phases

The columns are as in the first profile. Times are seconds from the phase's start.

| Phase | Half | 90% | Last | Ends | Up to the 90% | Why the last were last |
|---|---|---|---|---|---|---|
| Quiet step (174) | 1.55 | 1.76 | 2.39 | 2.47 | Computing 86%, without a core 3%, waiting 11% | A slower machine: 2.33 s for 1.94 s of CPU time. 38 machines took turns. |
| Step during a gated upload (52) | 1.56 | 1.77 | 2.61 | 2.73 | The same | A starved sender. One machine was last in 24 of these steps. |
| Step during a paced or held upload (37) | 2.04 | 2.42 | 3.72 | 3.84 | Computing 64%, without a core 20%, waiting 16% | The upload competes for a starved machine's cores. |
| Step during repairs (14) | 2.11 | 2.53 | 3.75 | 3.88 | Computing 61%, without a core 21%, waiting 17% | The same: a checkpoint ran beside most of them. |
| Gated commit (3) | 10-16 | 18-22 | 42-44 | 43-46 | Worker 25-34%, Stepmark 5-7%, network 10-12%, stolen 4%, idle 46-54% | Starved senders, which send at the deadline |
| Paced commit (4) | 5.2-7.7 | 5.8-8.0 | 8.1-10.2 | 9.7-11.4 | Worker 12-23%, Stepmark 10-15%, network 24-30%, stolen 7-12%, idle 29-46% | Mostly busy machines that also received 600 MB or more |
| Paced commit after a loss or notice (4) | 4.6-5.8 | 5.6-6.8 | 11-30 | 14-31 | Worker 12-15%, Stepmark 11-15%, network 27-30%, stolen 8-13%, idle 29-41% | Once a holder with 62% stolen. Otherwise the last senders were 20 to 60% idle, probably for one holder. |
| Awaited commit of a recovery or the end (3) | 3.6-4.0 | 4.1-5.0 | 5.0-6.9 | 5.6-7.6 | Stepmark 20-23%, network 34-37%, stolen 14-16%, idle 22-25% | Busy senders. The read-back ends 0.1 s after the last one. |
| Awaited commit of a notice (2) | 4.5-5.0 | 5.0-5.6 | 6.5-11.8 | 10.6-13.6 | Worker 15%, Stepmark 16%, network 30%, stolen 14%, idle 23% | A sender with 56 to 59% stolen. Once, 4.1 s followed the last upload. |
| Restart after a killed worker, from the election (2) | 7.0-8.1 | 7.0-8.1 | 7.1-8.1 | | That commit | The ranks have restored by its end. |
| Restart after a loss or notice (4) | 1.8-8.3 | 1.8-8.3 | 1.9-8.6 | | Worker 4-16%, idle 74-87% | Waiting for the replaced ranks. The 8.3 s were during repairs, and are unexplained. |
| Restart of all machines (2) | 6.6-6.7 | 6.6-6.8 | 6.7-6.9 | | Worker 15%, Stepmark 15%, network 20%, stolen 10%, idle 39% | Downloads end at 4.3, 5.1 and 6.2 s. |

`status` took 0.7 s in the median of 239 calls, and 1.2 s for 90%. `output` took 3.6 s, and at most 9.9 s.

## The faults

| At | Fault | R | Repeated steps | Lowest `redundancy` | |
|---|---|---|---|---|---|
| 317 s, 365 s | A killed worker | 7.4, 8.5 s | 6, 4 | 8 | |
| 407 s | A destroyed machine | 2.3 s | 13 | 7 | The newest state had 8 again after 43 s. |
| 477 s | Notices to 24 | 15.6 s, 5.7 of them a pause | 1 | 3 | 16 commands exited as drained, and 8 were killed after 30 s. |
| 562 s | 24 destroyed, 2.5 s into an upload | 5.6 s | 15 | 3 | |
| 587 s | Notices to 24, during those repairs | 31.1 s, 15.4 of them a pause | 1 | **1** | The ranks' checkpoint committed after 22 s. 5 commands were killed. |
| 657 s | SIGTERM to all | 44 s, with 33 s of waiting | 12 | 8 | **Nothing was committed,** and `status` failed twice: [a bug](bugs/notices_to_all_overload_leader.md). |
| 737 s | A power loss of all | 28 s without a step, 7 of them after the election | 13 | 8 | |

`status` and `output` otherwise failed only while no machine ran. A `stepmark checkpoint` from 557 s had not returned after 120 s, because the faults kept the job below its step.

## What stands in the way

1. **The step.** The hosts set the tail, which is 26% of a step. [No kind of move pays 5%](step-tail.md). The sleeping launcher was projected to gain 7%, and **gained nothing**: in a separate run on these machines,
   each polled as before in a random half of the periods. A rank lost 0.041 s in a step with polling and 0.044 s without, ± 0.007, and its work's 99th percentile was 2.73 and 2.82 s, ± 0.17.
2. **The lost time.** The raw C of the three gated uploads was 11.3, 3.0 and 3.1 s, and that of four paced ones 4.5, 9.3, 3.7 and 3.2 s. Together that is 5.4 ± 3.2 s, and the target needs 0.1 to 0.3 s.
   Gating delays the 99th percentile by only 0.65 ± 2.2 s. The rest falls on one or two starved senders, which move 550 MB during their steps. The first profile's guess that gating is nearly free was wrong.
   **The leader's new estimate misses that delay at first:** it said 0.5 to 0.7 s. A long job's first intervals are then too short. After the first fault, the leader never gated again, probably because the failures had shortened M.
3. **The awaited commit.** The mean machine needs 3.6 to 4.0 s, with three quarters of both cores busy or stolen. A starved machine still sends its own 500 MB; [encoding elsewhere](commit-tail.md#what-stands-in-the-way) is not built.
   After a notice, the ranks also run one more step beside the upload, and repairs share the links.
4. **Repairs.** A checkpoint now replaces them, so a loss costs the steps what a checkpoint costs, and here that was paced. It had a tail of 20 s, because only awaited uploads replace a slow holder.
   After one lost machine, that is 0.27 TB where 0.5.0 moved 0.04 to 0.13 TB in the same time. The promise of full redundancy within two uploads [forces that choice](fragment-repairs.md#decision).
