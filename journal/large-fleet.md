# The control plane on 500 machines

## Question

Do the targets for about 1,000 real machines with 8 ranks each hold? They are the right output through a killed worker, leader and machine, an L of 5 s,
an R of 5 s for a killed worker, 2 s for `status` and 30 s for `verify`. An emulator stores no fragment and restarts no process.

**1,000 machines were not available: the pool gave at most 500.** So this run has half the size, and says nothing about 8,000 ranks.

## Method

One **measured control-plane test** of 6f010b48. 497 one-core VMs had 8 agents each, for 3,936 ranks and 40 spares, and three two-core VMs coordinated.
The job has 1 MB of state, sleeps for 2 s in each step and sums 64 KiB. Each of its 140 lines of output depends on every rank's state.

```sh
stepmark node JOB.py:train --workers 3936 --storage-nodes 492 --agents 8 --create --keep-serving --checkpoint-seconds 20 --no-trial-restore ...
```

Traffic passes through tunnels on the machines' own cores. At this size they delay the first packet to a peer after half a minute of silence, at times by seconds.

## Results

The output equalled that of a one-process model. There was no false failure in 8 minutes, and no launcher that I read printed a state that the job did not have.
The column of 0.4.0 is an earlier run with 4,096 ranks on 131 four-core machines, which also has 8 ranks on a core. The two did not alternate.

| Seconds | Target | 0.4.0 | 6f010b48 |
|---|---|---|---|
| From the leader's start to the first step | | | 17 |
| L, with the step after the snapshot: median (range) | 5 | 9.4 (4.5 to 17.7) | **5.9** (4.5 to 12.1), 17 commits |
| R of a killed worker | 5 | 5 | **6.5** |
| R of a killed leader | | 7 | 8.9 |
| R of a destroyed machine, from its last message | | 13, for a paused one | 12.0 |
| `status` | 2 | | 0.7 to 1.0 |
| `verify` of 7,873 objects and 8.3 GB | 30 | Over 60 | 13 |
| The leader's share of a core, between commits | | 0.5 | 0.2 |

**L and R miss their targets, and R is no better than in 0.4.0.** Each R is one sample.

- The mean part was durable 3.3 s after its snapshot. The leader's CPU time for a whole commit was about 1.7 s, so the machines are the larger share of L.
  The three commits that were a generation's first took 9.6 to 10.0 s, two other early ones 9.1 and 12.1 s, and the last nine 4.5 to 6.7 s.
- The leader started each new generation 0.6 to 0.9 s after the failure. Then 5.4 to 6.6 s passed until all ranks ran. In that time one core ends 8 workers,
  restores 8 and connects them. I did not profile a machine there.
- After the loss of the machine, agents rewrote 257 parts in 15 s while the job ran.
