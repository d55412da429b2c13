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
That missed the targets of half a core, 3 s for a commit and 2 s for an election. [The second pass](#the-second-pass) has the current figures.

| Milestones of 4,096 ranks | Last upload to commit, s | The commit's CPU time, s | Memory, GB |
|---|---|---|---|
| 4 | 0.96, 1.06, 1.13 | 2.4, 2.5, 3.1 | 0.21 |
| 1,000 | 1.09, 1.05, 1.10 | 2.5, 2.3, 2.6 | 0.24 |

The runs alternated. A job with only two checkpoints took 0.72 and 0.87 s, probably because it has one delta base less to examine.

`experiments/milestone_cost.py` gives a storage node 173 MB for 1,000 such milestones, of which most is the ids of its own 320,000
fragments, and 0.17 s of CPU time for each commit. A leader holds 22 MB.

## The second pass

In virtual time, a commit of 8,192 ranks took 2.6 s of CPU time, of which 2.0 s were 28 ticks that each visited every rank. Over sockets
the profile was flat: about 25 scans of the reports in each tick, at up to 0.5 µs for a report because each is a cache miss. So the number of
passes over the ranks counts for more than the work in each.

### Results

These are **control-plane tests** of 16,384 ranks on 2,052 emulated machines, on an otherwise idle 32-core AMD EPYC VM:
`coordinator_load.py --workers 16384 --agents 8 --processes 20 --start-seconds 20`. Commits `74afbe27` and `413dbe8a` ran alternately.
The VM's host took CPU time away during the first old run, and from no other.

| Run | Idle share of a core | Three commits, s | Election, s | Assignment to running, s | Takeover, s | `status`, s |
|---|---|---|---|---|---|---|
| Before, 1 | 0.51 | 19.4, 13.3, 12.8 | 3.05 | 3.7 | 4.4 | 3.0 to 11.0 |
| Before, 2 | 0.55 | 7.1, 7.4, 8.5 | 3.95 | 2.8 | 6.3 | 1.1 to 1.5 |
| Before, 3 | 0.60 | 7.1, 6.5, 11.1 | 4.10 | 4.2 | 6.3 | 1.3 to 1.5 |
| After, 1 | 0.32 | 3.2, 3.3, 3.1 | 2.35, after the soak | 1.9 | 4.7 | 0.5 to 0.8 |
| After, 2 | 0.32 | 4.0, 4.0, 3.6 | 2.16 | 2.0 | 4.6 | 0.5 to 0.6 |
| After, 3 | 0.33 | 4.9, 4.4, 3.9 | 2.15 | 2.1 | 3.3 | 0.6 |

The first new run also had `--soak-seconds 600`, with one commit a minute: no false failure and no abort, at 0.50 of a core. It was 0.66 before.
**The idle leader meets the target of half a core, and the soak is at that limit. The targets of 3 s for a commit and 2 s for an election are missed.**
One run of `79f36548` on another such VM had commits of 4.5, 3.5 and 3.5 s, and an election of 1.6 s.
A commit's and an election's times end with their event, which is written after the tick that builds the next directives: 0.4 and 0.9 s of them.

### Each change alone

Each row has the sampled CPU time of the functions that the change affects, in one commit unless it says otherwise. These are means of three commits
in one run each, so only large differences count. Rows of 8,192 ranks had a load average of 80 to 170.

| Change | Ranks | Measure | Before, ms | After, ms |
|---|---|---|---|---|
| A relay sends only the changed fields of a report, and the leader's copy shares the others | 8,192 | Decoding | 355 | 188 |
| The same | 8,192 | Rebuilding the reports. It now also frees the old ones, which took 192 ms later | 132 | 186 |
| `AgentIndex` has the exceptional agents, the ranks' reports and the highest sequence | 8,192 | `_advance_job`; listing the spares | 1,120; 126 | 481; below 20 |
| Directives come from a template, and placements and restores are kept | 8,192 | Building them | 278 | 137 |
| Equal sets of holders are interned on arrival, which takes 31 ms | 8,192 | `is_intact` and `pack_object` | 162 | 73 |
| Only the first snapshot and the last rank's stages wake the leader | 8,192 | Ticks before the read-back, as a count | 10 | 5 |
| Intact checkpoints are judged by their sets of holders | 8,192 | The repair plan | 118 | 55 |
| The oldest report time is a cached lower bound | 8,192 | Finding silent processes | 121 | Below 25 |
| Only every third heartbeat has a sample | 16,384 | Reading the sockets in 10 idle seconds | 2,519 | 1,048 |
| That, and an upload's early stages wait for a heartbeat | 16,384 | Reading the sockets | 2,228 | 1,191 |

Structs that cannot form cycles are no longer tracked by the collector, and the assignment creates fewer objects. Neither was measured alone.

### Costs

- Above about 4,000 ranks, a rank's step and its byte counts at the leader may be 2.5 s old. A stall is sent in every heartbeat from half of
  the failure timeout on, so no timeout is later. A broken link's diagnosis waits for two reports of the peer, and may be 2.5 s later.
- In such a job the leader learns up to one heartbeat later of a snapshot that needs no decision. Its age comes with it, so L is still right.
- `RankGroup.reports` changes between ticks, so code that keeps it must copy it.
- The share of a core is for ranks that report progress. If all report none for over 2.5 s, as in a long step, every heartbeat has its sample again.

### The roofline

This is projected from the profile at 16,384 ranks. A packet costs about 16 µs to read and decrypt, and 20 µs to encrypt and write.

| Work in one commit | Count | Least cost | Seconds |
|---|---|---|---|
| Received: the uploads, two confirmations and three changes of a storage node | 6 for each of 2,052 machines | 16 µs | 0.20 |
| Sent: two directives and two confirmations | 4 for each machine | 20 µs | 0.16 |
| Decoding and applying one upload | 16,384 | 15 µs | 0.25 |
| Building and encoding two directives | 32,768 | 8 µs | 0.26 |
| A part and an output in the manifest | 16,384 | 10 µs | 0.16 |

That is 1.0 s, or 1.5 s beside heartbeats that take a third of the core. The other 2 s are about 40 passes of 20 to 70 ms each over the objects,
the uploads or the storage nodes: the confirmation's batches, the summary, the names, the metrics, the delta bases, and the quorum in each of ten ticks.
An election needs three rounds with every machine (0.22 s), and for each rank two directives, two reports and an assignment (0.6 s). With heartbeats that is 1.2 s.

Three changes were estimated and not built. Leaving the assignment out of repeated directives would save 0.1 s, and applying heartbeats in place 0.1 s,
at the price of mutable reports. A summary of the output index would save the passes that grow with a rank's segments.

### A leader that is short of CPU time

One pass of the event loop reads every socket. If that took longer than the failure timeout, the next tick found the machines silent that were read first.
Silence is now counted only up to the last timer, before which every socket was read. A scenario in the simulator checks that rule.

**No run with sockets isolated its gain.** With 4,096 ranks and all coordinators on one core beside busy loops, no machine was lost with or without it:
at 0.10 of a core nothing failed in 60 s, and at 0.06 a standby took over once in both, after one aborted commit with the rule.
The false failures of 8,192 and 16,384 ranks were not repeated under such a load.

### Wrong guesses

- A timer of CPU time samples only at the scheduler's tick, and a signal handler runs at the next call. So the first profile charged a tenth of the idle time
  to a property that returns one attribute. It was the freeing of the old reports just before that call.
- A change's base was first the last report that was sent. A heartbeat that only renews its process does not advance the leader's copy,
  so the base is now the last change that was sent.
- Fewer ticks changed the simulator's schedules, and showed two tests whose limits had held only for their seeds. See [changed-tests.md](changed-tests.md).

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

- A new leader fetches and decodes every retained manifest before its write-back, and so does a restarted storage node. A reader holds
  them all in memory. Summaries in the catalog would remove that, but change the stored format.
  For 100 milestones at a load average of 90, a leader takes 2.0, 2.6 and 2.7 s of CPU time (before the second pass, 2.7 to 3.0 s), and a storage
  node 1.8 to 2.5 s (3.3 to 4.4 s). The earlier 43 s for 1,000 had Python's default thresholds for collections, unlike a coordinator.
  The best of 15 repetitions is 7 ms for a manifest: 1.6 ms to decode, 2.1 ms to resolve the holders and 2.7 ms for the summary.
- The tick that starts a generation assigns every rank and builds every directive. At 16,384 ranks that takes 0.9 s, and took 3.9 s in virtual time before.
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
