# Stepmark against PyTorch on 20 machines

The target is at most half the lost time of a tuned `torchrun` and `async_save` job (the peer), when a share
p = 1/4 of the failures lose a machine. The projected ratio is **0.52, a miss** that is within the noise. It is
0.76 against the peer's best figures from an earlier cluster.

## Method

Commit 79e3177 on 20 AMD EPYC VMs with 2 cores and 8 GiB, whose speeds differ by 1.4x. Their traffic passes through
user-space tunnels on the same cores. There are 16 ranks of 400 MB, with 3,800 hash rounds a step in both systems.
The systems alternate, three runs each. The scripts are in `experiments/many_machines/`. On every machine:

```sh
python run_stepmark.py --results RESULTS --dir DIR --join HOSTS --token-file token --workers 16 --storage-nodes 20 \
    --no-trial-restore --allow-change arithmetic --checkpoint-steps 14 --snapshot-seconds 17 \
    --upload-mb-per-second 40 --seed RUN --origin-step 125 --fault kill-worker:2:12 --fault kill-agent:30:38 \
    --fault lose-machine:14:22 -- --steps 156 --hash-rounds 3800
python run_peer.py --results RESULTS --dir DIR --hosts HOSTS --index INDEX --seed RUN --steps 89 \
    --checkpoint-steps 12 --fault-steps 76 88 --hash-rounds 3800 --dedicated-storage
```

Stepmark encrypts, stores an 8+2 code and chooses its own roles. The peer writes one unencrypted copy with no checksum
to the last 4 machines. The kernel has no NFS, so `file_service.py` stands in, with `splice`, fsync and file reuse.
`report_comparison.py` computes C with the code of `stepmark bench-report`.

## Measured

Times are in seconds, with 95% intervals. A run has 5 samples of C and 8 of c.

| Stepmark | Run 1 | Run 2 | Run 3 | All samples |
|---|---|---|---|---|
| C, raw | 1.48 | 1.32 | 1.20 | 1.33 ± 0.28 |
| C, corrected for drift | 1.04 | 1.48 | 1.13 | 1.22 ± 0.21 |
| c, raw | 0.098 | -0.052 | -0.002 | 0.015 ± 0.048 |
| c, of the mean rank | 0.050 | 0.027 | 0.042 | 0.040 ± 0.018 |
| c, corrected for drift | 0.067 | 0.063 | 0.067 | 0.066 ± 0.028 |
| Pause | 0.012 | 0.013 | 0.012 | |
| L | 13.5 | 13.5 | 13.7 | |
| Quiet step | 2.00 | 2.02 | 2.01 | |
| R: worker killed | 6.4 | 7.3 | 6.4 | |
| R: agent killed | 6.6 | 7.5 | 6.5 | |
| R: launcher and nodes killed | 1.8 | 2.0 | 2.5 | |
| Peak anonymous and shared memory of a machine, MB | 1,841 | 1,832 | 1,832 | |

The first two values of R include about 4.3 s for the commit of the local snapshots. The memory omits the last 12 s,
in which the benchmark allocates 400 MB to time a plain copy. All three outputs match the model.

| Peer | Run 1 | Run 2 | Run 3 | All samples |
|---|---|---|---|---|
| Upload | Unpaced | 40 MB/s, nice 10 | 40 MB/s, nice 10 | |
| Storage disk | Loop device, as Stepmark's | The same | Root disk | |
| C, raw | 2.11 | 2.12 | 1.82 | 2.02 ± 0.51 |
| C, corrected for drift | 0.77 | 1.15 | 0.96 | 0.96 ± 0.40 |
| Pause | 0.060 | 0.058 | 0.061 | |
| L | 15.4 | 19.7 | 12.9 | |
| Quiet step | 2.06 | 2.20 | 2.39 | |
| R: worker killed | 21.0 | 22.7 | 21.8 | |
| Final digests equal a failure-free run's | Yes | **Not checked** | Yes | |

The script's timeout ended run 2 at step 84 of 89, after its recovery. The peer's runs differ because its first C
was twice the 0.98 s of the earlier cluster, so it was tuned further. Neither change lowered C beyond the noise, and
the cause of the difference is unknown. Of its R, 10 s are restarts and imports, and 11 to 12 s the download.

## Projected

M is 10,800 s, and C is raw. The choices favour the peer: its R for a killed worker also stands for a lost machine,
and its storage never fails. Stepmark gets the highest estimate of c, 66 ms, and 5 s more for a lost machine, because a
killed launcher resets its connections and a silent machine does not. A local rollback includes one more step, and
the checkpoint interval is at most 600 s.

| p | Stepmark | Peer | Ratio | Ratio of each pair of runs |
|---|---|---|---|---|
| 1 | 1.76% | 2.28% | 0.77 | 0.80, 0.74, 0.78 |
| 1/4 | 1.20% | 2.28% | **0.52** | 0.53, 0.50, 0.54 |
| 0 | 0.65% | 2.28% | 0.29 | 0.29, 0.28, 0.29 |

| Other assumption at p = 1/4 | Stepmark | Peer | Ratio |
|---|---|---|---|
| The raw c, which noise dominates | 1.04% | 2.28% | 0.46 |
| The raw c of the [long run](two-level-validation.md), 109 ms from 227 samples | 1.28% | 2.28% | 0.56 |
| Both values of C corrected for drift | 1.16% | 1.68% | 0.69 |
| The peer on the earlier cluster (C 0.98, L 10.5, R 14.1) | 1.20% | 1.57% | 0.76 |

## Why C is 1.3 s

The expectation was the 0.6 s of 4 dedicated storage machines. But a part has 10 fragments on 10 machines, so the 4
spares take only 4 of the 9 that are sent, and a worker's machine still receives 250 MB on average. In each of the 6
steps of an upload, a rank waits 0.15 s in the run queue instead of 0.013 s, which adds 0.85 s. Slower arithmetic adds
0.3 s. A C of 0.6 s would give 0.94% at p = 1/4. A narrower code that fits on the spares was not tried, and neither
was `--snapshot-buffers 2`.

## Two errors of measurement

- With the libraries in a `pip install --target` directory, a snapshot of a 10 MB state paused for 120 to 145 ms. Commit
  79e3177 takes them for the job's code and inspects their globals. In a directory named `site-packages`, which these
  runs used, the pause was 5 to 8 ms. Both figures are from one loaded machine.
- `bench-report` counted a checkpoint whose upload outlasted the last step, which made C 10 to 12% too low. That is
  fixed, and the figures above omit it.
