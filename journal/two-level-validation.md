# The two-level formula against a long run

Every projection rests on `sqrt(2Cp/M) + sqrt(2c(1-p)/M) + (pL+R)/M`. One run of 35 minutes with 15 faults lost
**19.3%** of its time, and the formula gives **19.1%** from that run's own figures. The output matched the model.

## Method

Commit 79e3177 on 10 VMs like those of the [peer comparison](peer-comparison.md): 8 ranks of 400 MB and 2 spares, with
encryption, automatic intervals and the automatic upload rate. On every machine, from `experiments/many_machines/`:

```sh
python run_stepmark.py --results RESULTS --dir DIR --join HOSTS --token-file token --workers 8 --storage-nodes 10 \
    --no-trial-restore --allow-change arithmetic --seconds-between-failures 120 --mean-fault-seconds 120 \
    --seed 17 --origin-time UNIX_TIME -- --steps 790 --hash-rounds 4200
```

The seed was chosen before the run, as the first whose 1,800 s have 15 or 16 faults with 4 lost machines. The job took
2,124 s, so its true mean gap is 142 s. A lost machine has its launcher and nodes killed, and restarts with its disk
after 10 s. `report_two_levels.py` takes a step's useful time from the nearest quiet steps.

## Results

Measured: C = 2.96 ± 0.12 s (raw, 34 samples), c = 109 ± 29 ms (raw, 227 samples; 64 ± 7 ms for the mean rank),
L = 5.8 s, a mean R of 5.8 s and p = 4/15. So c **misses** its target of 50 ms. C is high because the short interval
leaves the upload almost unpaced, and every machine receives fragments.

| Cause | Observed | Formula |
|---|---|---|
| Checkpoints and local snapshots | 7.6% | 7.0% |
| Lost machines | 5.6% | 7.2% |
| Killed workers and agents | 5.5% | 5.0% |
| Two batches of moves | 0.7% | Not modelled |
| Total | 19.3% | 19.1% |

The totals agree better than the terms, whose errors cancel. The rework of four lost machines has a standard deviation
of about 1 point. With one step time for the whole run, `stepmark bench-report` observes 18.6%, and it predicts 20.6%
for the intervals that the job used. With one level, the formula gives about 27%.

| Fault | R, s | Whole cost with repeated steps, s |
|---|---|---|
| Worker killed | 6.4, 6.7, 5.9, 7.5 | 9.3, 12.6, 8.9, 10.1 |
| Agent killed | 7.3, 6.4, 6.1, 7.1, 6.7 | 11.9, 11.5, 13.0, 12.7, 12.7 |
| Agent killed, and another in the first step after that | 7.7, 1.8 | 12.9 for both |
| Machine lost | 4.2, 4.2, 4.2, 4.3 | 18.9, 18.5, 46.8, 34.0 |

At M = 10,800 s the local interval would be about 38 s, so a killed process would cost a projected 28 s on average.
The target is 40 s. Of a lost machine's R, 2.4 s are a wait for its agent, which might restart with its snapshots.

## What the job chose

- **Checkpoints** came every 17 s until C was known, every 26 to 33 s after the first two faults had both lost a
  machine, and every 42 to 47 s at the end. The optimum for M = 120 s and the true C and p is 52 s.
- **p** is not logged. The last intervals and the job's estimate of C, 2.8 s, imply 0.3 to 0.35.
- **Local snapshots** came every 6.3 s in the median, or 3 steps. The job's estimate of c was 45 to 57 ms, half the raw
  figure, which gives about 4.5 s; the wait for a step boundary adds the rest.

The run showed two defects. Commit b9d6f00 addresses them, and the run was not repeated with it.

- After each recovery, the new workers reported c as unknown, which turned local snapshots off until the next checkpoint.
- One early snapshot paused the median rank for 0.9 s, probably at the first use of the third buffer.
