# Packed ranks

**Problem.** Without a spare, a lost machine made the job wait for an operator, and SIGTERM to one machine stopped it. A fleet that
loses 5% of its machines at once cannot keep enough spares.

**Decision.** Ranks are logical. A machine with enough memory starts an *extra agent*, which is an ordinary agent with another name, so
nothing in the worker, the exchange or the checkpoints changes. [The protocol](../docs/internals/protocol.md#extra-agents) has the rules.

| Question | Chosen | Rejected, and why (by reasoning, unless it says otherwise) |
|---|---|---|
| Whose peak must fit? | That of the ranks on the machine | The prototype used the largest rank's for all. With states of 1.3 GB on average and up to 2.5 GB, hardly any machine would qualify. |
| Who knows a lost rank's peak? | The record, from each commit | The coordinators' memory: a new coordinator has never heard of that rank. A guess from the other ranks could overcommit. |
| What shares memory? | Pools, named by the boot id and the cgroup's inode | The host name: pods on one node have different names, and share its memory. |
| When does an extra agent start? | When a machine is suspected, and in advance if the import takes 2 s of CPU time | Idle ones in every job would hold memory for no gain. The measurements below precede the idle ones, except where they say so. |
| When do ranks move back? | At once for all, or after 20 recovery times for some | At each join: every move restarts all ranks, and a step is as slow as long as one machine has two. |
| Which port? | The next consecutive one, or else any | Always any: a firewall that allows only the documented range would break the job. |

**What failed.**

- The prototype's random schedules had never run. The first failure was the harness's: see [changed tests](changed-tests.md#packed-ranks).
- Keeping each rank on the extra agent that the assignment preferred let a small rank take the only slot for a large one, and the job waited
  for good. The placement now starts again without preferences.
- One run committed its first checkpoint and lost a machine without any known peak, probably because that preceded the agents' next sample.
  They now also sample at each snapshot.

## Measurements

All are from [`experiments/elastic_fleet/no_spares.py`](experiments/elastic_fleet/no_spares.py), with default options, one `node` command
for each loopback address, and a host of 32 cores at a load of 30 to 180. Steps sleep, except where a step time is given, so these are
control-plane tests. Every finished run had the output of a run without faults. States are 16 MB.

| Seconds from SIGKILL until a step has run | Packed | With spares |
|---|---|---|
| 3 random machines of 16, alternating | 2.4, 2.4, 4.1 | 3.0, 1.4, 1.2 |
| 3 of 12 | 2.4 | |
| 16 machines, then 13, 10 and 8 | 1.8, 2.8, 1.7 | |
| 1 of 5 with `import torch`, on 6 contended cores, alternating | 8.7, 8.0, 9.8 | 1.2, 0.7 |

Without idle agents, the difference is the job's import, which a spare has done in advance: `import torch` alone took 9.5 s on those cores, for 3.1 s of CPU time. The gain of the start at the first suspicion was not measured.

**Idle agents remove that difference.** At e1760333, on 4 cores of their own, the same scenario with `IMPORT_TORCH=1` took 0.6, 0.6 and 0.6 s without a spare, and
0.6, 0.7 and 0.6 s with one, in alternating runs. Those times include a step of 0.25 s. The job had two idle agents, and each holds an imported worker.

| Other scenario (one run each) | Result |
|---|---|
| 3 machines join the 8, and later 5 more | Ranks moved after 18 s and 4 s, with gaps of 0.6 s and 0.8 s between steps |
| SIGTERM to 5 of 12, whose disks are deleted when they exit | All exited 75, one step was repeated, and the gap was 1.9 s |
| The same with 60 s of set-up | All exited 75 within the notice, one step was repeated, and the gap was 62 s |
| A step of fixed CPU work, 4 ranks on 4 and then 3 machines of 1 core | 0.37 s and 0.55 s. Other processes used those cores too; the limit is a factor of 2. |
| The same with 2 cores for each machine | 0.29 s and 0.27 s |
| 300 MB states and local snapshots | Each rank's projected peak was 1,351 MB. Whole machines reached 1,449 MB with one rank and 2,803 MB with two. |

**On 128 machines** (one run of commit 065ddf9, two-core VMs of 8 GiB, 128 ranks of 400 MB, no spare). The options were the defaults, apart from
`--checkpoint-seconds 50 --no-trial-restore --allow-change arithmetic`. Seven VMs were destroyed in one operation, 14 steps after a snapshot:
all three coordinators, two neighbours and two others. The output equalled the model's, and `verify` then found every object with redundancy 8.

| Seconds after the last step before the loss | Event |
|---|---|
| 6.0 | A new coordinator leads. |
| 9.9 | Seven extra agents have their ranks. |
| 13.2 | All ranks begin a step. |
| 81.5 | The job passes its furthest step. |

Steps took 2.0 s before, and 2.1 s with packed ranks, which had a core each. **While 184 objects were repaired, steps took 3.2 to 11.6 s** (with one
checkpoint among them), because the ranks' agents repair when there is no spare. That cost about as much as the recovery and the repeated steps together.
`status` does not count it: it reported 46 s of lost time for this failure.

**Simulated.** No run failed, or exceeded a machine's memory, in:

- 240 schedules of losses, notices and joins without spares, mixed with all other faults (`FLEET_SEEDS`), and 120 once machines had relays.
  13 needed `--accept-bare-majority` after those other faults;
- 120 schedules of notices, three in five of them with packing;
- 140 losses of 3 of 12 and 35 of 4 of 32 machines without an operator: at once, of all coordinators, of machines with extra agents, and
  spread over an upload, a commit, a repair or a recovery (`test_losses_without_spares.py`).

**Not verified.** No job ran under a real cgroup limit: the reader of those limits is tested on copies of the files.

**Limits.** The peak is what was seen so far, and a device's memory is not measured. Before its first step, a new job packs only after a loss, [by an estimate](bugs/new_job_waits_after_early_loss.md).
`stepmark drain` still needs a spare. If a notice leaves too little memory, the job [waits](bugs/notice_stops_job_that_could_wait.md).
