# The changes to the tails, beside 0.5.0

`39bcc88d` and 0.5.0 ran on the same two-core VMs in the order old, new, new, old, old, new. Everything is **measured**, except the lost time.
All 18 outputs equalled the model's. The hosts stole about 5% of the mean machine's time in quiet steps, and 15 to 20% in uploads.
[time-profile-after-tails.md](time-profile-after-tails.md) has the run at full size.

```sh
# On each machine, with PYTHONPATH=probes or alternate_modes, beside sample_machine.py. All have --no-trial-restore and --hash-rounds 3800.
run_stepmark.py ... --workers 64 --parity-fragments 8 --data-fragments 32 --checkpoint-steps 1000 --snapshot-seconds 8 --origin-step 3 \
    --fault kill-worker:13:13 --fault kill-worker:24:24 --fault destroy-machine:22:22:2 --fault notice:62:62:3 -- --steps 66
STEPMARK_UPLOAD_MODES=gated,paced run_stepmark.py ... --workers 64 --parity-fragments 8 --data-fragments 32 --checkpoint-steps 28 --no-local-snapshots -- --steps 136
run_stepmark.py ... --workers 9 --checkpoint-steps 1000 --snapshot-seconds 10 --origin-step 3 \
    --fault kill-worker:22:22 --fault destroy-machine:45:45 -- --steps 48 --state-mb 1000 --state-skew 0.8
```

`report_faults.py` and `report_costs.py` in `experiments/time_profile/` print the figures. Semicolons separate the three runs.

## Faults: 64 ranks of 400 MB on 68 machines

| Seconds | 0.5.0 | Now | Means |
|---|---|---|---|
| A recovery's commit | 9.3, 8.9; 8.9, 9.3; 10.2, 8.8 | 8.6, 6.9; 8.6, 6.4; 6.9, 6.2 | 9.2 → 7.3 |
| A notice's commit | 10.6; 10.5; 10.3 | 7.9; 8.2; 8.7 | 10.5 → 8.3 |
| The last commit | 8.5; 9.1; 7.8 | 5.7; 5.8; 7.1 | 8.5 → 6.2 |
| R of a killed worker | 10.8, 10.5; 10.6, 10.9; 11.8, 10.5 | 9.1, 7.3; 9.2, 6.9; 7.3, 6.6 | 10.9 → 7.7 |
| R of two destroyed machines | 6.1; 4.3; 4.8 | 4.5; 5.1; 4.5 | 5.1 → 4.7 |
| GB that the repairs of that loss moved | 34; 42; 34 | Under 0.1 | |
| GB that all machines sent in the next 62 s | 36; 43; 36 | 36; 35; 35 | |
| The mean step in that time | 2.79; 2.64; 2.82 | 2.91; 3.55; 3.35 | |
| The mean quiet step | 2.55; 2.54; 2.45 | 2.57; 2.89; 2.76 | |
| Three notices, until the last command exits | 30; 30; 30, and 5 of 9 were killed then | 17.6; 13.4; 11.7 | |
| The job's pause for them | 8.9; 12.9; 12.2 | 7.6; 3.5; 4.0 | 11.3 → 5.0 |

Of the 3.1 s that R gained, 1.9 are the [commit's](commit-tail.md), and 1.2 the [restore during it](recovery-overlap.md). The notices' exits are the [repairs'](fragment-repairs.md) gain.
Each notice repeated one step in both versions. This commit still had the [crash in copies of fragments](bugs/gated_fragment_copy_divides_by_zero.md), which may have slowed the first run's notice.

**Steps after a loss became slower, not faster: 13 to 23% above the quiet ones, against 4 to 15%.** A paced checkpoint replaces the repairs, sends about as many bytes, and delays the steps by 6 to 8 s.
It was each launch's first checkpoint beside steps, which is never gated. It restored the newest state's redundancy 25 to 28 s after the loss. The repairs of 0.5.0 ended after 68 to 71 s.

**The quiet steps were also slower in all three pairs.** One machine was last in most of them. Its host stole 14, 27 and 30% of its time in the new runs, and 4, 19 and 20% in the old ones, while the mean rank's
work fell from 1.63 to 1.61 s. One machine cannot tell a drift of its host from an effect of the changes. The other 68 machines below gave 2.48, 2.32 and 2.34 s before, and 2.29, 2.34 and 2.33 s now.

## Checkpoints: 64 ranks of 400 MB on 68 other machines

The modes were forced in turn. ± is a 95% interval. The lost time is **projected** from the raw C for p = 1, with each version's R above and the whole L.

| | Samples | L, s | Raw C, s | C by arrivals, s | Lost time |
|---|---|---|---|---|---|
| 0.5.0, gated | 8 | 35 ± 9 | 4.2 ± 1.7 | 2.6 ± 1.8 | 3.2% (2.6 to 3.7) |
| 0.5.0, paced | 4 | 10 ± 1 | 5.1 ± 1.3 | 4.3 ± 0.7 | 3.3% (2.9 to 3.7) |
| Now, gated | 6 | 42 ± 4 | 4.8 ± 2.2 | 2.1 ± 0.8 | 3.4% (2.6 to 4.1) |
| Now, paced | 6 | 11 ± 2 | 6.0 ± 1.3 | 4.8 ± 1.0 | 3.5% (3.1 to 3.8) |

**Neither the versions nor the modes differ beyond the noise, and all are far from 0.95%.** Three of the new paced samples and one of the old were a launch's first checkpoint, which costs 1 to 2 s more.
In two runs, 0.5.0 moved ranks before its first checkpoint, which was therefore gated.

The arrivals omit the last rank's lead, and here that was over half of a gated upload's cost. The leader's own figure for gating was 0.6 to 0.7 s at its fourth checkpoint, from one sample, against 4.0 to 5.5 s in 0.5.0.
It is too low there, which shortens the first automatic intervals. No run was long enough to show where it settles.

## Nine ranks of 0.2 to 1.8 GB on ten machines

| Seconds | 0.5.0 | Now |
|---|---|---|
| A recovery's commit | 24.9; 19.1; 17.7 | 17.2; 15.7; 17.0 |
| The last commit | 14.5; 14.5; 18.0 | 10.6; 21.9; 12.3 |
| R of a killed worker | 32.0; 24.2; 23.1 | 17.3; 15.9; 17.5 |
| R of a destroyed machine | 11.0; 8.3; 10.2 | 9.4; 8.5; 9.2 |
| GB that its repairs moved | 20.3 | 10.1 |
| Their end | 102; 109; 96 | 87; 87; 97 |
| The mean quiet step | 2.68; 2.61; 2.46 | 2.10; 2.32; 2.16 |

Ten machines have no holder in reserve, so their commits gain little. R gains 5 to 7 s because the restore of 1.8 GB overlaps the commit. Some of the shorter steps come from the
[choice of the spare](step-tail.md#steal-time): two new launches and one old one left the most starved machine without a rank.
