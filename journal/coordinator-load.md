# A coordinator that is idle when nothing happens

## The problem

With 534 machines the leader used 68% of a core between checkpoints, each standby 30-42%, and an election took 1.0-1.9 s.
`experiments/coordinator_scaling.py` had missed this, because it leaves out sockets, asyncio and the launchers' polls.

`experiments/coordinator_load.py` is a **control-plane test**. Three real coordinator processes serve the real agent and storage
state machines and launcher polls over Noise. Workers, disks and transfers are timers, and the record is relayed in memory. Its
first run gave 68% and 29%, close to the cluster's figures. In its profile over half of the leader's time went to `get_status`:
320 polls a second, each linear in the machines. Most of the rest was the event loop, which woke for each of 1,600 messages a second.

## What each change gains

Measured on one 32-core host with a load average of 30 to 50: the median of 3 rounds, and the range. Variants ran side by side,
six at a time. Each "without" row removes one change from the final code. An upload lasts 13 s, so its reports are denser than in a job.

| 534 machines | Leader idle, % of a core | Leader during an upload | Standby idle | CPU seconds of a set's commit |
|---|---|---|---|---|
| Before | 58 (54-64) | 67 (63-72) | 26 (23-28) | 1.62 (0.86-2.91) |
| **After** | **12.5** (12.0-13.9) | **14.2** (13.7-15.0) | **8.1** (8.1-9.0) | **0.51** (0.42-0.61) |
| Without the status cache | 39.0 (36.7-42.3) | 40.5 (40.1-41.6) | 8.0 (7.8-8.9) | 0.69 (0.54-1.93) |
| Without batched reads | 18.4 (18.1-18.5) | 19.2 (17.9-20.5) | 12.9 (12.8-13.2) | 0.54 (0.45-0.55) |
| Without the idle tick | 15.6 (15.0-15.7) | 17.0 (16.5-17.9) | 8.9 (8.6-9.0) | 0.59 (0.41-0.68) |
| Without waking only for the last rank | 12.7 (12.4-13.0) | 32.4 (28.3-35.1) | 8.1 (7.7-8.6) | 0.62 (0.44-0.66) |
| Without the higher GC threshold | 14.7 (13.9-14.8) | 16.5 (16.1-17.0) | 8.3 (8.2-8.9) | 0.69 (0.62-0.70) |
| Without fewer polls | 13.5 (13.1-14.7) | 15.1 (14.3-15.1) | 10.8 (10.3-11.5) | 0.59 (0.47-0.66) |
| Without record patches | 12.9 (12.8-13.0) | 14.0 (14.0-14.5) | 8.3 (8.3-8.5) | 0.46 (0.37-0.55) |
| Without the early sharing plan | 12.7 (12.6-12.9) | 14.1 (13.9-14.2) | 8.1 (8.1-8.8) | 0.56 (0.51-0.57) |

Decoding in the read callback was measured between two intermediate versions: 18.0% to 14.9% idle, and 21.0% to 16.8% in an upload.

| 1,000 machines | Leader idle | Leader during an upload | Standby idle | Election, s | Set's commit, s |
|---|---|---|---|---|---|
| Before | 50 (47-83) | 89 (59-96) | 37 (32-45) | 2.6 (2.1-3.2) | 6.4 (4.5-11.9) |
| After | 20.5 (19.1-20.6) | 22.5 (22.2-23.5) | 13.0 (12.1-13.5) | 0.8 (0.6-1.1) | 1.4 (1.3-4.8) |

- **Status cache.** Polls share one status until the next decision or command, for at most half a heartbeat. A paused leader
  therefore never repeats an old claim to a quorum.
- **Idle tick.** A coordinator decides twice a heartbeat, and not every 0.1 s, until a process has been silent for half of its
  timeout, a rank is suspected or has failed, or a write is pending. Heartbeat rates and timeouts are unchanged.
- **Batched reads.** From 64 workers on, an idle event loop blocks for 20 ms between reads. The report of a failure waits up to
  that long. In one run 50 ms saved 1.7 points more, which is not worth the delay.
- **Waking only for the last rank.** A prepared part or a confirmation starts a decision only if it may be the last one.
- **Fewer polls.** A launcher asks only the leader while that has a quorum, and in a large job every 2.5 s.

A smaller `recv` buffer gained nothing. What remains is about 60 µs for each message. Fewer heartbeats would remove more, but
would leave less slack before a false timeout.

## Elections and commits

Wall times side by side were dominated by the processes that simulate the machines. These are 4 alternating runs, one at a time:

| 534 machines | Before: seconds, CPU seconds | After |
|---|---|---|
| Election after a killed worker | 0.29-0.40, 0.23-0.31 | 0.31-0.39, 0.21-0.23 |
| Commit of the local snapshots, with instant uploads | 0.79-1.47, 0.69-1.26 | 0.48-0.54, 0.38-0.43 |
| Takeover from a killed leader | 0.63-0.83, 0.35-0.45 | 0.67-0.78, 0.24-0.29 |

So the test does not reproduce the cluster's 1.0-1.9 s, and the guess that the leader's CPU explains them was wrong at this size.
The rest must be in what the test leaves out: two syncs on each node, and the relay of the write-back. With two manifests of 512
parts the record has 630 kB. The leader and two levels of relays each sent it up to 16 times, 336 MB in all, and after 0.83 s the
leader sent it again to every late node.

A write is now a zstd patch against the previous record: about 120 bytes for a write-back, and 226 kB for a commit, at 1 ms to
create and 0.2 ms to apply. The checksums of the frame and of the envelope refuse a wrong base. A node that is more than one write
behind, and every retry, gets the whole record. **The gain in time is not measured**; it needs a real network.

A storage node spends 5 ms to validate such a record and 5 ms to apply it. That is 1% of its CPU time for a checkpoint, so both
stay. Both confirmation rounds stay too: see [verified-commits.md](verified-commits.md).

If the launch's last checkpoint has no shared content and no samples overlapped, the plan now goes out with the permit. A rank
then waits neither for the slowest seal nor for a round trip. The samples are still compared, so content that becomes common is
stored unshared once.

## One commit path

`Checkpoints` and `SetCommit` each had their own phases, abort and commit. `Committer` now owns the attempt, and they only
decide when one starts and what its end means.
