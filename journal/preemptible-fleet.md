# The preemptible fleet on 68 machines

## Question

The target is 6% lost time with `--prestart` and spares, for states of 1.3 GB on average and up to 2.5 GB on machines of 8 GiB.
It assumed C = 1.1 s and an effective L of 54 s, by scaling the figures of 400 MB with the bytes.

## Method

One **measured** run of 6e535e3d, on 68 two-core VMs with 64 ranks, 4 spares and the default code. Processors differ, and traffic passes through
tunnels on the same cores. Each machine ran `experiments/many_machines/run_stepmark.py`, and `report_run.py` printed the figures.

```sh
--workers 64 --prestart --checkpoint-steps 45 --snapshot-seconds 45 --no-trial-restore --allow-change arithmetic --origin-step 110 \
    --fault kill-worker:5:50 --fault notice:150:190 --fault silence-machine:170:260 \
    -- --steps 300 --state-mb 1300 --state-skew 0.92 --hash-rounds 3400 --setup-hash-rounds 143000
```

Two earlier attempts were ended after a few minutes, because [20 agents had no standby](prestart.md#standbys-without-a-rank).

## Results

The output equalled the model's. No machine ran out of memory: the highest peak was 7.4 GB, and 23 or 24 machines kept their snapshots on the disk.
A quiet step took 2.0 s, and the set-up 70 s.

| Figure | Seconds |
|---|---|
| C, 3 checkpoints | 16 (7 to 26) |
| c, 10 local snapshots | 0.6 (0.3 to 0.9) |
| Median L; the mean time until a part is durable | 31; 18 |

| One interruption of each kind | Lost, s | Detection | Set-up | Recovery | Repeated steps |
|---|---|---|---|---|---|
| A killed worker | 139 | 0.1 | 71 | 6 | 62 |
| A notice of 30 s | 42 | 0 | 0 | 39 | 3 |
| A stopped and then killed machine | 72 | 15 | 0 | 8 | 49 |

**The projected lost time is 15%, so the target is missed.** That omits the delay of later steps by repairs and by the standbys' set-ups.
Neither 0.4.0 nor the PyTorch peer ran on these machines; by its memory needs, 0.4.0 could not run the largest ranks.

## Causes, largest first

1. **No upload was gated, and a paced one costs 16 s.** The leader gates only if the largest part fits into the ranks' waits within 36 s, or 48 s
   with automatic intervals. Those limits were derived for 400 MB. The lost-time model should choose the duration. With C = 16 s, the interval's
   term alone is `sqrt(2 * 16 / 3600)` = 9.4%. The workers estimated C at about 3 s, so automatic intervals would have been too short.
2. **The commit of the local snapshots timed out.** It may take as long as the steps that it saves, here 22 s, and the two other commits for which the job
   waited took 17 and 25 s. The job then paid for both the attempt and the rollback. The deadline ignores how little remains, and that the set-up ran meanwhile.
3. **Two agents had no standby in the first generation,** so the killed worker paid the set-up, which is 1 point of the projection. All 68 had one in the third
   generation, and the other two interruptions paid none.
4. **A notice stops the job for a whole commit,** which took 25 of its 30 s. The restore then took 16 s.
5. **The 15 s of detection come from the script.** It stops the machine's processes while the kernel still answers, which counts as a pause, and kills them 15 s later.
   A machine that is really silent needs only the failure timeout.

No interruption struck during an upload, so this run says nothing about [finishing an open attempt](adopted-attempts.md).

## The second run

One **measured** run of ba91155f on 68 other VMs tested [gated uploads of any duration](gated-duration.md) and the new timeout of a recovery's commit. It took 40 minutes.
The machine was lost by a partition, so it was really silent.

```sh
--workers 64 --prestart --checkpoint-steps 60 --snapshot-seconds 45 --seconds-between-failures 2400 --no-trial-restore --allow-change arithmetic \
    --origin-step 490 --fault kill-worker:5:110 --fault notice:170:230 \
    -- --steps 740 --state-mb 1300 --state-skew 0.92 --hash-rounds 3400 --setup-hash-rounds 143000
```

The output equalled the model's, and the highest peak of memory was 7.7 GB. A quiet step took 2.3 s.

| Uploads | C of each, s | L, s |
|---|---|---|
| Gated, before the faults | 17, 25, 21 | 80 to 137 |
| Paced, to which the leader returned | 17, 15, 15 | About 34 |

| One interruption of each kind | Lost, s | Detection | Set-up | Recovery | Repeated steps |
|---|---|---|---|---|---|
| A killed worker | 107 | 0.2 | 76 | 5 | 26 |
| A notice of 30 s that expired | 107 | 0.1 | 57 | 3 | 46 |
| A partitioned machine | 257 | 5 | 0 | 16 | 236 |

**The projected lost time is 17%,** with the mean C of 18 s (14 to 23) and c = 0.55 s: 13.4 points for lost machines, 2.4 for processes and 1.5 for notices.
Repairs and set-ups add 0.7.

- **I had ranked gating as the largest gain, and it lost.** The release limits a gated upload to 48 s again. That version has not run with these states.
- The commit of the local snapshots took 29 s and was completed.
- Two interruptions paid the set-up. For the killed worker, two machines had given up a small standby for short memory. Such a standby now stays, which has not run on many machines.
- The notice came during an upload. The job finished that upload first, and the notice expired during the next commit. That is a known issue.
- The partition came during a gated upload, before the machine's part was durable, so the job lost an interval and that upload's time.

## The roofline

The target assumed C = 1.1 s, three times the target at 400 MB. For 6%, with L = 30 s and the target's 1.5 points for processes and notices, C must be at most 2.4 s.
The largest rank sends 3.3 GB. On such VMs, a bare socket was measured to delay a step by 0.27 s for each 400 MB that it sends slowly, and by 0.68 s for each 400 MB that it receives.
So that rank's sending alone costs 2.2 s if it never waits, before any coding, encryption or receiving. With the 1.14 s for each GB that Stepmark's sender takes, it costs 3.8 s,
which projects to 6.9%. A VM whose host gives it less than two cores pays several times as much, and the slowest of 64 sets the step.
**So 6% needs the largest ranks to send only in waits that cost nothing, and these machines had no such waits.** Fewer bytes would help: a code with less parity, or states that compress.
