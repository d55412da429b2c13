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
