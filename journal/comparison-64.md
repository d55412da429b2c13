# Gated uploads against PyTorch and earlier versions

The targets are half the lost time of [the PyTorch peer](peer-comparison.md) at 64 ranks, and no more than `ece3c42`'s
under FSDP2.

## Method

Commit 5c4d6a2 ran on 2-core VMs whose traffic passes through tunnels on the same cores. The systems alternated on
the same machines: 64 ranks on 68, and two groups of 10 ranks on 10. The scripts are in `experiments/many_machines/`.

```sh
python run_stepmark.py ... --no-trial-restore --allow-change arithmetic --checkpoint-steps 30 --snapshot-seconds 48 \
    --origin-step 121 --fault kill-worker:2:4 --fault lose-machine:16:19 -- --steps 131 --hash-rounds 3800
python run_peer.py ... --checkpoint-steps 8 --upload-mb-per-second 0 50 --fault-steps 55 57 --steps 58 --hash-rounds 3800
python report_comparison.py RESULTS
```

- **Stepmark:** two requested checkpoints (`--warm-up-count 2`) give the leader its paced sample, and are not counted.
  `automatic_rate` keeps paced uploads at the rate of the automatic interval. R is that of a killed launcher at 64
  ranks, to which a silent machine adds 5 s, and that of a killed worker at 10.
- **The peer** writes one plain copy to one other machine, at nice 10. Four dedicated servers were rejected without a
  run: at the 140 MB/s that one reached earlier, L + R would be about 100 s. Its R is that of a killed worker.
- **FSDP2** is `fsdp_job.py` with `--batch-size 3000`: a 17 MB model beside 400 MB of arrays on each rank. Both groups
  of 10 use 25 arrays, as `ece3c42` does.

## Results

Times are measured seconds, with 95% intervals. The lost time is projected for p = 1.

| Job | System | Checkpoints | C | L | R | Lost time of each run | Pooled |
|---|---|---|---|---|---|---|---|
| 64 ranks | Stepmark, all gated | 9 | 0.63 ± 0.92 | 32.6 | 2.7 | 1.05, 1.39, 1.69% | **1.41%** |
| | Peer, unpaced | 9 | 3.81 ± 0.65 | 17.9 | 33.3 | 3.00, 3.08, 3.30% | 3.13% |
| | Peer, 50 MB/s | 6 | 3.64 ± 0.53 | 17.4 | 33.3 | 3.15, 2.93, 3.11% | **3.07%** |
| | Peer, 25 MB/s, in a fourth run | 2 | 2.95 and 0.53 | 19.1 | 32.3 | 2.27% | |
| FSDP2, 10 ranks | Stepmark, 6 gated | 9 | 2.18 ± 0.71 | 27.1 | 5.6 | 2.08, 2.56, 2.25% | 2.31% |
| | `ece3c42` | 9 | 2.92 ± 0.52 | 23.8 | 5.5 | 2.74, 2.30, 2.73% | 2.60% |
| Synthetic, 10 ranks | Stepmark, all gated | 6 | 1.85 ± 0.43 | 31.9 | 5.9 | 2.06, 2.33% | 2.20% |
| | `ece3c42` | 6 | 2.22 ± 0.31 | 25.4 | 5.1 | 2.30, 2.32% | 2.31% |
| | `baseline` | 6 | 2.88 ± 0.16 | 4.0 | 0.9 | 2.36, 2.35% | 2.36% |

The ratio to the peer is **0.46** in the three alternating runs, and 0.47 with 5 s more for a silent machine. **Against the
fourth run it is 0.62, which misses the target.** That run has only two samples, so the peer's best rate is not established.

At 64 ranks, Stepmark's mean rank was delayed by 0.13 ± 0.06 s, and the exchange by 0.23 ± 0.08 s. Its quiet steps took
2.04 to 2.20 s, and the peer's 2.53 to 2.86 s, which the lost time does not count. The synthetic outputs equal the model's.

On ten machines every machine holds a fragment of every part, so the slowest one must receive too. The mean rank's delay falls
from 1.87 to 0.47 s, and C hardly does. That group had two runs of each version, not three.

## One core, and one machine

Three groups of 12 one-core VMs each ran the synthetic job with `cd86e73` and `ece3c42`, by the same method.

| Version | C | L | Mean rank's delay | Lost time in each group | Pooled |
|---|---|---|---|---|---|
| `ece3c42` | 8.15 ± 0.69 | 16.6 | 4.39 | 4.37, 3.93, 4.08% | 4.13% |
| `cd86e73`, which chose gating | 7.52 ± 1.60 | 34.7 | 1.87 | 4.17, 3.74, 4.48% | 4.14% |
| `f87181d`, which never gates without a spare core | 9.11 ± 0.88 | 17.3 | 4.22 | None, 4.25, 4.45% | 4.36% |

I wrote `f87181d` after the first half of the runs, which compared different groups and suggested a regression. The complete runs show
none, so it is reverted. Its first run met the script's timeout before the last commit, and left no leader's log. Its
output was right up to the committed step 120 of 130.

On one idle 32-core machine, four alternating runs of `stepmark bench --workers 2 --spares 0 --storage-nodes 3 --state-mb 200
--hash-rounds 600 --checkpoint-steps 12 --steps 170` projected 0.93 to 1.12% for `ece3c42`, and 0.96 to 1.14% for `9a9ad87`. Both medians are 1.01%.

## What went wrong

- I planned 210 s for a run of the peer, and it needs about 315 s. The timeout ended its first run at step 53 of 58,
  after the recovery, so **its final digests were not checked**.
- The peer's L is 15 s even unpaced, so a rate below 50 MB/s would add little to L, and might lower its C. I tried that only afterwards.
- `ece3c42` cannot resume FSDP2 if PyTorch is in a `pip install --target` directory, whose classes it takes for the
  job's. The runs use a link named `site-packages`. This version passes `stepmark check` without the link.

## On contended hosts, for 0.5.0

Commit ba91155f ran once for 30 minutes, between two runs of the peer, on the same 68 two-core VMs with 64 ranks of 400 MB. **That is not three alternating runs.**
It had `--checkpoint-steps 50 --snapshot-seconds 46 --no-trial-restore`, and its output equalled the model's through a killed worker and two destroyed machines.
A few VMs were short of their host's CPU time: the last rank of a step took up to 3.0 s for 1.8 s of CPU time. One of them was last in most steps, and the leader did not move its rank.

| System | Checkpoints | C | L | R | Quiet step | Projected lost time, p = 1 |
|---|---|---|---|---|---|---|
| Stepmark, paced | 6 | 5.2 ± 1.8 | 20 | 2.3 | 2.7 | **3.3%** |
| Stepmark, gated for 81 s | 1 | 12.3 | 83 | 2.3 | 2.7 | 5.6% |
| Peer, 25 MB/s | 4 | 5.9 ± 1.3 | 19 | 59 | 4.0 | **4.0%** |
| Peer, 50 MB/s | 3 | 6.7 ± 2.7 | 16 | 59 | 4.0 | 4.2% |
| Peer, 12 MB/s, in the second run | 3 | 11.1 ± 9.0 | 36 | 59 | 5.1 | 5.4% |

**The ratio is 0.83, and 0.92 with the gated checkpoint, against a target of a third.** On such hosts both systems pay for the same bytes on the same starved machines,
and only the recovery differs. The leader left gating after that sample. Slow uploads were dearer for both, so the delay follows their duration too.
The peer's R is one sample from its second run. Its first met my timeout during the recovery, and its final digests were not checked in either.

Ten other VMs ran ten ranks without spares, with `--checkpoint-steps 30`, once for each job. The projections use the mean time until a part is durable.

| Job | Checkpoints | C | Mean L | R of a killed worker | Projected lost time, p = 1 | Output |
|---|---|---|---|---|---|---|
| Synthetic, mostly paced | 5 | 4.1 ± 0.7 | 14 | 1.0 | 2.9% | The model's |
| FSDP2, paced | 4 | 2.4 ± 1.0 | 11 | Not reached | 2.2%, without R | Not compared; my timeout ended the run |
| DDP, gated for about 60 s | 1 | 5.1 | 61 | 7.1, with a commit | 3.6%, without R | Not compared |

The synthetic job's C is twice that of the table above. The machines differ, and no earlier release ran beside it, so these runs cannot tell a regression from the hosts' load.

## 0.5.0 against 0.4.0

With 480 ranks, C was 6.6 s, and 0.3.0 had 0.2 to 0.5 s on other machines. To tell the hosts from the code, two groups of 68 two-core VMs ran 28cee63d and a9496af
in opposite orders, with `--workers 64 --no-trial-restore --checkpoint-steps 26 --snapshot-seconds 46 -- --steps 178 --hash-rounds 3800`.
All sampled uploads were gated, and all four outputs equalled the model's. That is two runs of each version, not three.

| Version | C of each checkpoint, first group | Second group | C | Of it, the mean rank's delay | L |
|---|---|---|---|---|---|
| 0.4.0 | -0.4, 0.4, 7.7, 2.0 | -0.7, 3.2, 2.0, -1.5 | 1.6 ± 2.5 | 0.16 ± 0.16 | 33 |
| 0.5.0 | -0.2, 0.2, 3.2, 3.5 | 1.6, 2.0, 5.7, 1.9 | 2.2 ± 1.6 | 0.27 ± 0.18 | 31 |

**The versions do not differ beyond the noise, so 0.5.0 shows no gain in C, and a regression of a second or two is not excluded.** The same 0.5.0 cost a third of what it did
with 480 ranks, and steps took 1.9 s instead of 2.5 s. So the machines change C by more than the release does.
