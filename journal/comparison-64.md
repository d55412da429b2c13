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

| Job | System and run | C of each checkpoint | C | L | R | Quiet step | Lost time |
|---|---|---|---|---|---|---|---|
| 64 ranks | Stepmark 1, all gated | -0.73, 2.74, -1.17 | 0.3 ± 5.3 | 32.6 | 2.9 | 2.20 | 1.05% |
| | Peer 1, unpaced | 3.56, 3.30, 3.40 | 3.4 ± 0.3 | 15.6 | 36.6 | 2.66 | 3.00% |
| | Peer 1, 50 MB/s | 3.29, 4.28 | 3.8 ± 6.3 | 17.8 | 36.6 | 2.66 | 3.15% |
| FSDP2, 10 ranks | Stepmark 1, two gated | 1.38, 0.84, 2.92 | 1.7 ± 2.7 | 26.4 | 5.7 | 2.21 | 2.08% |
| | `ece3c42` 1 | 3.82, 3.27, 2.68 | 3.3 ± 1.4 | 25.4 | 5.5 | 2.23 | 2.74% |
| Synthetic, 10 ranks | Stepmark 1, all gated | 1.71, 1.15, 1.84 | 1.6 ± 0.9 | 32.0 | 6.7 | 1.86 | 2.06% |
| | `ece3c42` 1 | 2.31, 1.96, 2.30 | 2.2 ± 0.5 | 25.3 | 5.5 | 1.85 | 2.30% |

In Stepmark's first run of 64 ranks, the mean rank's delay was 0.11 ± 0.11 s and the exchange took 0.24 ± 0.21 s longer.
The synthetic outputs equal the model's.

## What went wrong

- I planned 210 s for a run of the peer, and it needs about 315 s. The timeout ended its first run at step 53 of 58,
  after the recovery, so **its final digests were not checked**.
- The peer's L is 15 s even unpaced, so a rate below 50 MB/s would add little to L, and might lower its C.
- `ece3c42` cannot resume FSDP2 if PyTorch is in a `pip install --target` directory, whose classes it takes for the
  job's. The runs use a link named `site-packages`. This version passes `stepmark check` without the link.
