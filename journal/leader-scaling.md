# The leader's work with thousands of ranks

**Problem.** With manifests as files and wide codes, a commit of 4,096 ranks made the leader send 47 MB, and 1,000 milestones took
2.9 GB of its memory. With 16,384 ranks it made no second commit: its ticks were so slow that each presence check had expired when
the last reply was handled, and it started about 50 of them.

**Method.** `experiments/coordinator_scaling.py --agents 8` runs the real coordinator in virtual time, without sockets or relays, and
samples its stack. Parts have 400 MB, and every rank has output. `experiments/coordinator_load.py` uses sockets and relays. All
times are from a machine of 32 virtual cores with a load average of 10 to 195, so equal runs differ by up to a factor of two.
Bytes are exact. Unless a row lists several runs, it is one.

## Each change alone

A change's gain is that of the message type or the function that only it affects. The size is 4,096 ranks on 516 machines unless
the row names another.

| Change | Measure | Before | After |
|---|---|---|---|
| A write of 256 KiB or more goes to 4 relays instead of 16 | `WriteManifests` in a commit | 25.4 MB | 6.4 MB |
| A directive omits the placements that its agent has reported | `AgentDirective` in a commit | 13.5 MB | 5.9 MB |
| Reports and directives omit default values | The same; the size of an agent's report | 5.9 MB; 2.2 kB | 5.1 MB; 1.7 kB |
| A confirmation names the keys of all objects with equal holders once | `ConfirmFragments`; their CPU time | 6.4 MB; 0.6 s | 2.3 MB; 0.1 s |
| An agent's options are compared only if they differ from the last accepted ones | CPU time in 5 idle seconds | 0.50 s | Below 0.06 s |
| The straggler check skips the ranks in a long step that no rank waits for | The same | 0.25 s | 0.09 s |
| A tick without an urgent message waits 4 times its duration, and quick ticks skip the ranks | Idle share of a core | 0.32 | 0.24 |
| Old manifests are spooled to the disk | Memory of the experiment with 1,000 milestones | 2.9 GB | 0.24 GB |
| Equal sets of holders are interned | The repair plan's CPU time in a commit, with 1,000 milestones | 1.0 s | 0.12 s |
| Speeds are compared at most every millisecond per rank | Share of a core at 16,384 ranks, over sockets | 6% | 1% |
| The launchers' status examines only the spares | The same | 4% | 1% |

Three changes to repairs were measured only together, after the loss of one of 260 machines: finished tasks wait for each other, a
write that changes only the record's sequence goes to 64 agents, and an object gets no second task while its replacement is pending.
The repair fell from 68 s to 38 s, the leader's CPU time from 58 s to 23 s, and its traffic from 708 MB to 29 MB.
Collections took a tenth of the leader's time at 8,192 ranks. Their thresholds are now higher, which was not measured alone.

## Results

| Ranks, machines | 4,096, 516 | 8,192, 1,028 | 16,384, 2,052 |
|---|---|---|---|
| Sent in one commit, with `--failure-timeout 20`, so that nothing is repeated | 14.5 MB | 29.3 MB | 57.9 MB |
| Of that, the record | 19 kB | 30 kB | 53 kB |

Over sockets, a commit is timed from its command, with uploads that take no time:

| Ranks | Load average | Idle share of a core | Commit, s | Its CPU time, s | Election, s | Soak |
|---|---|---|---|---|---|---|
| 4,096 | 175 | 0.19 | 8.8 to 12.7 | 2.2 to 3.2 | 3.6 | No false failure in 2 minutes |
| 8,192, before the last changes | 80 | 0.31 | 4.1 to 4.4 | 3.8 to 4.0 | 1.7 | Not run |
| 8,192 | 140 to 195 | 0.35 | 6.1 to 9.6 | 3.8 to 5.3 | Not reached | False failures, again and again |
| 16,384 | 130 to 160 | 0.49 | 11.5 to 16.7 | 10.2 to 11.0 | Not reached | The same |
| **16,384, on an idle 32-core AMD EPYC VM** | | 0.64 | 8.7, 9.6, 7.9 | 8.5, 9.5, 7.8 | 3.8 | No false failure in 10 minutes, at 0.66 of a core |

In the first row a busy leader got only a third of a core, and the emulated machines were as short of time. The loaded runs show
that it does not recover while it has less time than its reports need. Only in the last row did it have its own core. There `status` took
1.2 to 1.9 s, and a standby took over from a killed leader in 5.0 s.
**The targets of half a core, 3 s for a commit and 2 s for an election at 16,384 ranks are not met.** The leader's one core bounds all
three. About half of the leader's time goes into decoding and applying reports.

| Milestones of 4,096 ranks | Last upload to commit, s | The commit's CPU time, s | Memory, GB |
|---|---|---|---|
| 4 | 0.96, 1.06, 1.13 | 2.4, 2.5, 3.1 | 0.21 |
| 1,000 | 1.09, 1.05, 1.10 | 2.5, 2.3, 2.6 | 0.24 |

The runs alternated. A job with only two checkpoints took 0.72 and 0.87 s, probably because it has one delta base less to examine.

`experiments/milestone_cost.py` gives a storage node 173 MB for 1,000 such milestones, of which most is the ids of its own 320,000
fragments, and 0.17 s of CPU time for each commit. A leader holds 22 MB.

## The sharing plan

Every similar rank sent the ids of all its units, and one tick compared them. Now the seal has a digest of the part's body, which is
all but the first block and the last three, and up to 8 ranks of each group of equal bodies send their ids.
`experiments/sharing_plan_cost.py` has parts of 500 MB, half of which is common:

| Ranks | Bodies | Received, MB | CPU time, s | Longest tick, s |
|---|---|---|---|---|
| 4,096, before | Equal | 164 | 3.8 | 3.8 |
| 4,096, before | Distinct | 164 | 7.1 | 7.1 |
| 4,096 | Equal | 0.3 | 0.02 | 0.02 |
| 4,096 | Distinct | 20 | 0.8 | 0.14 |
| 16,384 | Equal | 0.3 | 0.07 | 0.05 |
| 16,384 | Distinct | 20 | 1.2 | 0.19 |

- A digest of the whole unit list groups nothing, because each rank has its own pages at the start and the end.
- One representative cannot show which pages are common. So 8 are compared, and the other ranks check the result against their own ids.
  A rank that differs stores its pages itself, and still shares the body.
- Distinct bodies, as with a sharded optimizer beside a replicated model, get coarser units: 64 at 16,384 ranks. Each border between
  common and own bytes then costs a rank about 1/64 of its part. Above 2,048 such ranks, pages are not compared.

## Small parts: the fragments or the leader?

A part of 1 MB has a 4+8 code, so 12 files and not 40. `experiments/fragment_cost.py` gives one core the whole work of a machine with
8 ranks: their uploads, as many received fragments, the read-back and the presence check. These are medians of 5 checkpoints, in two runs:

| Objects of a machine | Files | Uploads, s | Checks, s | Uploads with new connections, s |
|---|---|---|---|---|
| 8 parts | 96 | 0.20, 0.25 | 0.05, 0.08 | 0.56, 0.56 |
| 8 parts and 8 outputs | 168 | 0.29, 0.41 | 0.14, 0.13 | 0.67, 0.86 |
| Each output packed with its part | 96 | 0.20, 0.33 | 0.12, 0.07 | 0.51, 0.81 |
| All in one object | 16 | 0.09, 0.13 | 0.02, 0.02 | 0.16, 0.19 |

Twice the checks took over 2 s, while other processes used the disk. With 8,000 such ranks in virtual time, and before the relays,
the leader took 3.7 s from the snapshot to the commit with uploads of 0.25 s, and 2.6 s of that after the last upload.
So the fragments are about a tenth of L, and the leader the rest. L also includes the step after the snapshot, which overlaps the upload.

**Packing was not built.** It would save 0.1 to 0.4 s. An output outlives its part, and a rank's part is restored, repaired and
reused alone, so packed objects need reference counts and a compaction of their own.

`verify` would have fetched 48 GB for two such checkpoints. It now gives batches of 64 objects to 64 storage nodes at a time, which
decode them and compare every fragment as the command did. An object takes 18 ms of CPU time, so 16,000 take about 5 s (projected).

One **control-plane test** of commit 065ddf9 ran 960 ranks of 1 MB on 121 two-core VMs, with steps that sleep for 2 s. The output was right.
Five commits took 3.0 to 4.1 s, which includes the step after the snapshot, and the last one 2.1 s without it. `status` took 0.7 s. `verify` took
17 s for 1,921 objects of 2 GB, far above the projection, and 31 s for 384 objects of 103 GB. Those 1,921 objects were 31 batches,
so three quarters of the nodes were idle, and each of the others read 64 objects one fragment at a time: about 0.25 s for an object, mostly round trips
and new connections (inferred, not profiled). The objects are now divided evenly among up to 512 nodes. That projects to 5 s there, and to 10 s instead of 65 s
for 16,000 objects on 1,000 machines.

## Limits, and what was rejected

- A new leader fetches and decodes every retained manifest before its write-back: 43 s of CPU time for the 1,000 milestones, in ticks of
  up to 0.2 s. A restarted storage node needs 54 s, and a reader holds them all in memory. Summaries in the catalog would remove that.
- The tick that starts a generation assigns every rank and builds every directive, which took 3.9 s at 16,384 ranks.
- Each node still stores the whole record for each write: 0.6 MB with 2,052 machines, beside 6 MB of manifest files. A base file with
  patches would save about a tenth of a commit's writes, and add a second format to the file that holds the votes.
- The presence check, and each node's index, visit every output segment in each commit.
- Milestones that reuse different objects of one attempt count too few bytes toward the disks' limit.

## What failed

- A tracing profiler slowed the virtual clock's leader so much that it measured another system. The experiment now samples.
- The experiment's objects had 10 holders under a parity count of 8, so it understated the confirmations fourfold.
- It lost an agent and not a machine, and so hid that a repair cost the leader more than everything else.
- The agents took a directive for refused unless their machine kept that very object, so completing a directive stopped every job.
- The first spooling still decoded all milestones for each new one, to count their bytes. A test now counts the decodings.
