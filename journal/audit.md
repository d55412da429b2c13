# The audit on real processes

The simulator drives the state machines. It does not run the launcher, the readers, the worker, the
sockets or the files. The audit runs all of them, and was written without writing any of the system.

```
python -m tests.audit --first-seed 0 --count 200      # audits src/ of HEAD, from a frozen copy
python -m tests.audit --seeds 232                     # the same schedule, not the same timing
python -m tests.audit.run_seed DIRECTORY              # checks a kept record again
python -m tests.audit.planted_bugs                    # each planted bug must be detected
python -m tests.audit.remote                          # records and checks a run on many machines
```

The first two need SeaweedFS's `weed` on `PATH`.

## Design

The recorder (`recording.py`, `recorder.py`, `clients.py` and the fault modules) writes a history:
each request with its start, end and reply, each restore and step of each worker, each fault and each exit. The
checker (`checker.py` and `*_checks.py`) reads only that history and the model. A new fault is one registered function,
and a new promise is one registered generator. A test fails if a check has no mutated history that
it rejects.

The job has 3 to 5 ranks with 0.3 to 4 MB of state each, some of it 70 or 90% frozen, 9 skewed
shards, two epochs, and 0 to 250 kB of output per rank and step. Its float32 terms span 2^20, so a
sum depends on their order. About half of the schedules use `stepmark run`; the others use five
`stepmark node` launchers. A schedule has 2 to 6 episodes of up to 6 overlapping faults, then faults
around the final checkpoint.

- **A deterministic job hides a fencing bug,** because an old generation computes the same bits. So
  the state also records which generation computed each step, outside the digest and the output. The
  checker derives from the restores which generation that must be.
- **The model** computes the records, their division into ranks and steps, and the order of the sums
  by itself. It takes only each epoch's permutation from a loader that never restarts. The
  exactly-once check does not use that permutation.
- **Over a quarter of the jobs also train a PyTorch network** with Adam, a scheduler and dropout: by
  `worker.all_reduce`, by DDP with `TorchLoader`, by DDP with ZeRO, or by FSDP2. The reference runs all
  ranks in one process with no Stepmark and no Gloo. Digests cover the parameters and Adam's state.
- **`rollback` and a new job from an archive are rewinds:** the only points where commits may go back.
  `timeline.py` cuts the history there, and the job must resume at exactly the named step.
- **A correct result does not show that a fast path ran.** So the history also holds the
  output of probes (`probes.py`), which wrap methods in all four roles and
  change no result. `coverage.py` counts each path, and the summary prints the counts.
- **In 30% of the schedules one rank has 19 to 24 MB,** and each step waits 90 ms before it writes.
  That enables the background copy and streamed repairs. In two thirds of them, 20 or 40% of that
  rank's steps negate part of an array during the wait and undo it afterwards. The model is unchanged,
  so a snapshot that holds the early write differs from it.
- **A third of the schedules with five launchers have a rank that is 1.6 times as slow,** and use three
  copies, so that a part can avoid its machine.
- **Storage nodes log each record that they sync.** So every manifest is checked, not only those that a client
  happens to read, and every commit and restore must follow a majority.
- **The loop carries six variables outside `state`.** They affect no state, collective or output, so the
  product's replay check cannot see them and only the audit can. One is a view that is read every 17th step.
- **The input has one of seven file formats,** and half of the jobs mix two datasets or pack that mix. A token names
  its record and offset, so the exactly-once check needs no loader.
- **In a third of the schedules the ranks share about 10 MB,** in one or two groups. Each rank in turn differs in one
  element, which a careless deduplication would replace.
- **Half of the schedules take local snapshots.** `timed_faults.py` waits for a probe, and then strikes during a commit
  on demand, a trial restore or a move. Random timing would rarely hit these.
- **Two thirds of the schedules have one or two episodes from `overlap_faults.py`:** a notice that expires, a slow leader, a holder
  that is slow during an awaited upload, a disk that is lost during a set-up, and a crash during a repair. Five nodes have a
  free one for a replaced holder or fragment only with `--data-fragments 1`.
- **The network has attributes that no `state_dict` holds,** and they change its loss. Most DDP jobs read
  an `IterableDataset` that draws each record from `random`, from which the steps draw too.
- **The job must outlast the schedule.** Past a step limit that the recorder moves, every step also
  sleeps, and the last step waits. Each core runs one schedule or more and stays saturated. This is a
  control-plane test, and gives no lost-time figure.

## Promises and their checks

| Promise | Check |
|---|---|
| A reported checkpoint is complete and readable (1, 5) | `commits_complete`, `states_match_model`, `readable` |
| Each record is applied exactly once (2) | `exactly_once` |
| State and output equal a failure-free run (2) | `states_match_model` at every step, `final_result` |
| A restart uses the newest commit, whole and at one step on all ranks (3) | `restores_newest`, `restores_complete` |
| A commit is reported, and a step runs, only from a manifest that a majority has synced; never from an uncommitted local snapshot (1, 3) | `commits_durable` |
| A manifest names no corrupt part, share or base, and none of the previous manifest's (1, 5) | `objects_verified` |
| A manifest has its next step's digests, unless it is final, or that step of a stop failed or timed out | `manifests_verified` |
| A failure that loses no memory resumes from the newest local snapshots; a corrupt one is never committed | `local_sets_used`; `restores_complete`, `unattended` |
| The trial restore happens once, repeats its steps and is no failure | `trial_once` |
| Objects of `state` are restored in place, so variables that refer to them are right | `variables_restored` |
| One version of the record has one content, whether sent whole or as a patch | `records_identical` |
| Each holder reads its fragment back, and then finds it present, before the manifest is synced (1) | `fragments_confirmed` |
| A recovery and a new launch refuse to lose a variable | `lost_variables_refused`, `refusals_hold` |
| `--allow-change` expires at its launch's first commit | `refusals_hold`, `unattended` |
| A machine on which every step fails does not fail the job | `unattended` |
| A mix keeps its weights and repeats a dataset only once exhausted; packing loses and repeats no token | `exactly_once` |
| A moved rank runs on another machine | `moves_complete` |
| Traffic is encrypted by default, and a client cannot turn that off | `traffic_encrypted`, `refusals_hold` |
| Nothing from an older generation enters history (4) | `fencing`; no rank runs twice in a generation |
| Output is visible only at a commit, and never retracted | `output_prefix`, `commits_monotonic` |
| Reported commits never go backwards | `commits_monotonic`, across all kinds of reply |
| The loop ends only after the final commit | `final_result` |
| Parts survive 2 of 5 nodes, and are repaired; wiped nodes vote again | `readable`; `unattended` waits for redundancy 2 and 5 voters |
| Two checkpoints and all pinned ones are kept | `retention` |
| `stop`, `checkpoint`, `drain` and `pin` complete | `commands_complete`, exit codes in `unattended` |
| An export holds one step, equal to the reference; a manifest exists only on success | `exports_match_model`, `fencing` |
| An archive or a `rollback` resumes at its step, with the same final bits | `rewinds_exact`, `imports_monotonic`, `final_result` |
| A scheduled archive holds only committed steps, equal to the reference; at the end, none that a rollback discarded | `commits_durable`, `archives_match_model` |
| An interrupted copy or an old writer leaves the archive readable (4) | `archives_readable`, `archive_files_kept` |
| The archive keeps only the milestones and two checkpoints | `archives_pruned` |
| It has each step that `status` reports for it, and the last one of a job that finishes or stops | `archives_current` |
| Exactly the multiples of `--milestone-steps` are kept | `milestones_not_skipped`, `milestones_kept` |
| Failure counts outlast a leader and name machines; lost time is not negative, nor more than the active time | `failures_counted`, `lost_time_bounded` |
| `generation` never decreases | `generations_monotonic` |
| Redundancy is never lowered to finish (5) | `parity_kept` |
| `output` of all ranks ends at one step | `all_output_consistent` |
| A write during the background copy aborts the attempt | `invalid_snapshots_aborted`, `states_match_model`, `restores_complete` |
| A process runs one generation, and ends before its successor starts; all hash strings alike | `processes_fresh`, `hashes_equal` |
| `stop`, `drain` and SIGTERM repeat exactly one step, or none with `--no-replay-check` | `planned_stops_exact`, where no other fault struck and no timeout expired; `held_commits_last` always, also for moves |
| A pending `stop` takes effect within two commits | `stops_not_ignored` |
| A wrong token, a forwarded connection and other arguments are refused; a lost part stops the job, which never goes back by itself | `refusals_hold`, `restores_newest` |
| A blocked reused worker restarts; the restart limit and a machine paused past the end give exit code 1, and Ctrl-C 130 | `unattended` |
| TLS, S3, deltas, shares, pacing, preloading, placement, module attributes and PyTorch change no result | All checks, on the schedules that use them |
| A hung or stopped worker is replaced; the job ends with no operator; no process is left | `unattended` |

Not audited here: network partitions and packet loss, power loss (SIGKILL keeps the page cache), full
disks, slow reads, damaged or conflicting archives, an expired `--archive-timeout`, skipped milestones, the amount of lost time,
failure-domain labels, fingerprints other than `args`, the replay check's detection, the
loss of a quorum, SIGTERM to every process at once, straggler timeouts, token files, packing with a number of
epochs, JAX, merged exports, the encryption of connections other than a client's, and large clusters. `rollback`, the refusals and SIGTERM to one machine wait for the other faults of their
episode. On many machines, kills strike at the end of the job only with `--keep-serving`.

## Results of the first audit

Measured in three complete runs, while fixes were still being committed:

| Commit | Schedules | Passed | Faults and commands that fired | Failure |
|---|---|---|---|---|
| `daab115` | 100 | 99 | 849 | Seed 232: the lower bound described below |
| `b907181` | 130 | 129 | 1,075 | Seed 474: an error in the recorder |
| `90e315a` | 27 | 27 | 234 | |

They checked 107,415 steps, 4,404 restores, 36,913 status replies, 3,776 reads of output, 3,742 reads
of saved state and 804 runs of `verify`. About 190 more schedules ran in exploratory or interrupted
runs, and their failures are in the tables below. Eight cores run about 15 schedules a minute.

### What it found

No schedule lost committed data, restored a wrong state or gave wrong bytes. The bugs were in what is
reported, and in one decision to stop.

| Bug | Found by | State |
|---|---|---|
| After `stepmark drain`, a brief loss of any agent stopped the job with exit code 75. | Reading, then 2 schedules | Fixed: only a drain by SIGTERM may stop a job. |
| During a failover, `status --join` printed a standby's `committed_step` of 0. | 10 of the first 14 schedules | Fixed: the command waits for a leader. `Job.get_status` still returns the reply with `is_leader=False`, which the checker skips. |
| A paused leader woke and answered as leader: step 22 after step 40. | Reading, then a directed schedule, now the fault `resume_old_leader` | Fixed for `status`: after a pause it must commit a write first. Record requests were fixed later. |
| `load_state` before the job existed said "rank=1 is outside 0 to -1". | 2 schedules | Fixed. |
| With the job down, `status --dir` went from step 38 back to 35. | 1 schedule | Flagged in the message; see below. |

In the last case 3 of 5 disks had accepted step 38, everything was killed before any node noted the
commit, and then one disk was wiped and one rolled back. The next launch restored step 38. A reader
that does not write cannot tell such a record from one that never committed, so it can give only a
lower bound. The check is unchanged, and still reports this case.

Seen by reading, and not reproduced:

- A leader that is cut off rather than paused keeps `is_leader`, with the state `waiting` and a step
  that may be stale.
- Without `--keep-serving`, a machine that restarts after the others have ended waits for a
  coordinator without a time limit.
- Removing absent voters lowers the tolerance of a whole restart. After two of five nodes lose their
  votes, all three remaining disks are needed, even if the two have returned.

### Mistakes in the audit itself

- The cleanup killed by the session ids of launchers that it had already reaped. With 32,768 pids
  and hundreds of new processes and threads each second, an id can be reused within one schedule.
  One launcher died of a SIGKILL that its own schedule had not sent, and this is the likely cause.
  Launchers are now reaped last.
- A wipe began when a storage node's main thread had stopped, while another thread still wrote.
- `restores_newest` took the highest step among a generation's ranks. A mutated history showed it.
- The first workload (120 steps, up to 6 MB, 3 to 5 episodes) cost 40 to 70 core-seconds for each
  schedule. It was reduced for throughput to about 35. Seeds below 100 then named other schedules, and
  so do all seeds whenever a fault is added. A kept record holds its exact `scenario.json`.

## Results of the second audit

It added `export`, archives, `rollback`, TLS, S3, PyTorch, SIGTERM to all launchers, and `stop` during
other faults on five machines. All figures are measured, on a machine with 2 to 5 runnable threads for
each core.

| Source | Seeds | Schedules | Violations | Errors of the audit |
|---|---|---|---|---|
| During the last fixes, with the first recorder | 10,000 to 10,059 | 60 | 0 | 0 |
| During the last fixes | 10,200 to 10,369 | 170 | 5, of the first three kinds below | 1 |
| `271efde` | 20,000 to 20,219 | 220 | 1: seed 20107 | 1 |
| `7ea4b67` | 30,000 to 30,199 | 200 | 1: seed 30155 | 0 |

The 220 schedules checked 84,456 steps, 3,981 restores, 49,854 status replies, 3,728 reads of output,
3,677 reads of saved state, 137 exports, 50 resumes from an archive and 43 rollbacks. Five launchers ran
114 of them, 47 with TLS. 21 used PyTorch with `worker.all_reduce`, 20 DistributedDataParallel, 28 S3 and
84 a fixed upload rate, and 159 read a part that was stored as a delta. The history does not show
preloading: an instrumented copy showed it in each of 3 schedules that paused an agent or a worker.
On the same commit, simulator seeds 20,000 to 29,999 pass.

No schedule lost committed data, restored a wrong state or gave wrong bytes.

| Bug | Found by | State |
|---|---|---|
| A finished job went back to `waiting` for good. The outcome named only the launches of live coordinators, so one that was restarting took itself for a resume and cleared it. | Seed 10204 | Fixed: it names every launch that the leader has seen. |
| `load_state` on a local run went from step 14 back to 7. During a write-back the acceptors are split between two versions, and the files prove neither. | Seed 10253 | Fixed: the reader waits for the write-back, up to a timeout. |
| During an import, `status --dir` alternated between 0 and the archive's step. | Reading that record, then 3 schedules with a new check | Fixed. |
| A machine that is paused while the job ends never exits. | 2 directed schedules | Fixed later: it exits with code 1 once the other coordinators refuse connections. See [interrupts.md](interrupts.md). |
| `stop --join` exited 1 at its first unanswered poll, and the job stopped all the same. | Seed 20107 | Fixed in `8904e9a` and `7ea4b67`; see below. |
| After a worker was killed during a resume of an S3 job, the next generation waited for rank 0 before its first step. The recorder gave up after about 100 s; the product replaces such a rank after 5 minutes. | Seed 30155 | Fixed: an interrupt had left fsspec's event loop without its thread. See [interrupts.md](interrupts.md). |

Since `8904e9a` a command waits out a failover. With the leader paused, 3 of 4 directed schedules still
ended `stop` with exit code 1, now with the message that it was delivered. A poll blocks for up to 3 s
on a paused coordinator, and the job could stop and every launcher exit in that time. Since `7ea4b67`
coordinators stay for 4 s after a stop, and 4 of 4 directed schedules pass.

### Mistakes in the second audit

- After a rollback the recorder left its step limit high. The job reached the held last step, where a
  drain has no boundary (seed 10309). The limit now goes back with the job.
- `readable` rejected an `output` command that overlapped a `rollback` and said so (seed 20171). It now
  accepts that message only if the read returned every byte that the rollback retains.
- The frozen copy lacked a test helper, so 3 schedules with S3 did not start. They ran afterwards.
- The first periods between rewinds left out the import, which hid the alternating status from the checks.
- A recorded rollback put the suite's audit tests over their time budget, so a mutated history stands
  in for it there. Only `python -m tests.audit` runs rewinds, S3 and PyTorch.

## Results of the third audit

It added the fast paths, safe interrupts, planned stops and refusals. All figures are measured, with 6 to
14 runnable threads for each core. Seeds name other schedules than before.

| Source | Seeds | Schedules | Violations | Errors of the audit |
|---|---|---|---|---|
| During the last fixes | 40,000 to 40,109 | 110 | 1: seed 40066 | 2 |
| `4af982e` | 41,000 to 41,239 | 240 | 0 | 27, which pass when their records are checked again |
| `890eddf` | 42,000 to 42,199 | 200 | 2: seeds 42018 and 42097 | 2 |
| `e7c7e31` | 43,000 to 43,199 | 200 | 0 | 0 |
| `d2a673b`, with the tightened checks | 44,000 to 44,199 | 200 | 0 | 0 |

On `d2a673b`, simulator seeds 50,000 to 59,999 pass too.

The 240 schedules checked 107,182 steps, 5,626 restores, 3,316 commits, 87,062 status replies, 6,066 reads of
output, 4,551 reads of saved state and 112 exports, through 2,704 faults and commands.

| Path | Times that it ran in the 240 |
|---|---|
| Background copy: completed; voided by a write, and not committed | 435; 36 |
| A checkpoint that was read had avoided the slow machine | 100 |
| Before the election: an upload cancelled; a download started | 547; 289 |
| A repair or import of 16 MiB or more; parity received in the idle buffer | 108; 323 |
| `Rollback` by an interrupt; by a `Worker` call | 298; 2,485 |
| `Rollback` before the loop of an S3 job | 123 |
| The watchdog ended a blocked start | 14 |
| A rank resumed with module attributes; with DDP on the exchange; with a loader that draws | 732; 379; 228 |
| A stop or drain with no other fault, and no repeated step | 65 |
| A machine paused until the end; it then exited with code 1 | 17; 9 (the others kept serving) |
| Refused: a wrong token; a forwarded connection; other arguments; a destroyed part | 37; 10; 16; 14 |

No schedule lost committed data, restored a wrong state or gave wrong bytes.

| Bug | Found by | State |
|---|---|---|
| SIGTERM killed a worker before it had installed its handler. That counted as a failure to load the job, and with no spare and a slow import the job failed. | Seed 40066, then a directed schedule, now the fault `terminate_starting_worker` | Fixed in `a43e4b1`. The directed schedule fails before it and passes after. |
| `drain` succeeded, but the machine never left. Its own coordinator was paused and missed the request, which is held only in memory, and then won the next election before the launcher had seen the result. | Seed 42097 | Fixed in `d2a673b`: the command repeats the request until the machine has left, or has been drained for 5 s without a break. The first fix took an absent agent for proof, which a second reading refuted. |
| `export --join` had not ended after 100 s, while uploads to all five storage nodes timed out and another read took 66 s. Overload is the likely cause, but it is not proven. `Job.read` retries without a time limit for as long as the job commits. | Seed 42018 | Since `e7c7e31` a read ends with the cause after five failures past its timeout. That overload caused this case stays unproven. |

### Planted bugs

`planted_bugs.py` then had 13 changes of one line, each with a schedule and the check that must fail. All 13
have been detected, but three passed at first:

- A job that never drew from `random` had the same loader keys after a resume whether they were restored
  or not. Its steps now draw.
- Eight kills all missed the third of a step that is inside a library. The schedule now has ten kills and
  shorter steps.
- A copy of 24 MB often ended before the early write. The planted schedules now use 80 MB. Detection still
  depends on timing: only 8% of the background copies above met a write.

### Mistakes in the third audit

- The first version converted the event logs' Unix times with one offset. The machine's clock stepped
  forward several times, by 129 s in all, and 25 schedules showed commits before their steps. A probe now times
  the events on the monotonic clock.
- `planned_stops_exact` blamed a drain for the steps that the next fault repeated (seeds 41163, 41177 and
  41219). The first correction never judged a drain's newest generation; since `bbd4f95` that one is
  excused only if another fault began after the drain.
- `kill_during_startup` killed a spare and waited for a new generation (seeds 40000 and 40018).
- A `stop` timed out at the held last step and took effect in a later episode (seeds 42029 and 42144). The recorder now
  ends such a request with a new launch. That hid a delayed stop, so `stops_not_ignored` was added.

## Results of the fourth audit

It followed the change to fresh processes and verified resumes, and added local snapshots, the trial restore,
moves, shares, sharded state, variables and the new datasets. The checks of interrupts and of the watchdog went
with those mechanisms. All figures are measured, with 2 to 6 runnable threads for each core. Seeds name other
schedules than before.

| Source | Seeds | Schedules | Violations |
|---|---|---|---|
| Before shares | 40,100 to 40,159 | 60 | 0 |
| `0c699fc`, with shares | 40,200 to 40,269 | 70 | 0 |
| With FSDP2 and ZeRO | 40,300 to 40,335, and the first 12 from 40,340 that use either | 48 | 0 |
| Before `92116aa` | The first 36 from 40,500 with both shares and local snapshots | 36 | 1: seed 40570 |
| `92116aa` | 40,570, and 41,000 to 41,019 | 21 | 0 |

They checked 105,891 steps, 6,162 restores, 2,326 commits and 102,597 status replies.

| Path | Count in the 235 |
|---|---|
| Schedules with local snapshots in 2; in 3 buffers | 73; 75 |
| Commit on demand: started; completed; refused for a corrupt buffer | 443; 312; 44 |
| A fault during that commit: agent; leader; storage node; worker | 24; 35; 20; 21 |
| A rewind later than such a commit; a local set that had to be used | 79; 33 |
| Trial restore: begun; completed | 178; 89 |
| Manifests before the last: verified; unverified, by a stop | 1,684; 1 |
| Moves; undisturbed stops and drains | 37; 75 |
| Schedules with deltas; with shares; with shares as deltas | 139; 87; 52 |
| Commits directly after silent corruption: all; in jobs with deltas; of shares | 32; 20; 8 |
| Shares repaired or imported | 289 |
| Ranks resumed with DDP; ZeRO; FSDP2 | 683; 259; 208 |
| Schedules with a mix; with packing; with compressed files | 51; 46; 80 |
| Schedules with default encryption; replies recorded with it or with TLS | 50; 20 |

No random schedule destroyed a whole share. A directed one did so twice, and passed.

No schedule lost committed data, restored a wrong state or gave wrong bytes. One lost time:

| Bug | Found by | State |
|---|---|---|
| Four storage nodes restarted, and then a worker died. The election ended before they were confirmed, so no fragment could be placed, and a complete local set was abandoned at once. | Seed 40570, then a simulator scenario | Fixed in `92116aa`: the commit waits for up to one failure timeout. The scenario fails before it and passes after. |

All 23 planted bugs have been detected, but three passed at first. Two need a write during the background
copy: each fresh process repeats the dry run, and an early write during it turns the copy off. Early writes now
begin at a process's seventh step, and those two schedules have no kills. The third, no default encryption,
was detected once its schedule had 12 refused connections instead of 5.

### Mistakes in the fourth audit

- The model took each epoch's order from a loader of one rank. With compressed, tar and Arrow files, the order
  depends on the count of ranks. This and two errors in parsing and counting ended a first run, from seed 40,010.
- On a saturated machine the suite's schedule pinned before the first commit, and requested a checkpoint at the
  held last step. Its faults are now ordered by what they need.
- Refactors had outdated eight planted bugs. A test now compares each with the source.

## On real machines

`e7c7e31` ran 110 steps of 16 workers with 320 to 480 MB each, and 4 spares, on 20 two-core VMs. A client on another
machine recorded `status` and `output` throughout. The faults were four partitions (a worker, the leader, one in one
direction only, and an even split), two power losses on all machines and one on three, and two destroyed machines.
The one-way partition hit no running rank, and only aborted a checkpoint.

- The output equalled the model, and `verify` read all 48 objects with a redundancy of 2.
- The committed step never went back in 435 status replies, and all 54 reads of output were prefixes of the result.
- In each of 8 generations all surviving logs show one start step, and none was older than a commit that the client
  had asked about 11 s or more earlier.

Only the `drain` command changed in the source afterwards.

### With local snapshots and fresh processes

Commit 1468024 ran 220 steps of 16 workers on 18 two-core VMs, with default encryption, local snapshots, deltas, shares
and packed `jsonl.zst` data. `tests.audit.remote` applied the audit's checks to the records of the machines and of a
client on another machine. The faults were four partitions (one machine, two machines, an even split, and one in one
direction only), two power losses on all machines, one on a single machine, and an exception in a step.

There was no violation in 5,305 steps, 160 restores, 3,037 status replies and 262 reads of output. A first run ended
before its first fault, and was discarded.

## After the fourth round of programs

Commit 1489468 passed 57 schedules from seed 45,000 on, with no violation. 200 were planned. The run was ended to
free the machine, so up to 32 schedules that were in progress have no verdict, and the 57 lean to the short ones.

## Results of the fifth audit

It covers the changes since 0.2.0. Seven in ten of the schedules that can gate their uploads now do, which a probe forces.
`gate_faults.py` kills and pauses nodes while a credit is withheld, and flips bits in the sender's buffer and in partly
received files. `launch_faults.py` changes the arguments twice in one launch, loses a variable, and fails every step on one
machine. All figures are measured, with 6 to 10 runnable threads for each core.

| Source | Seeds | Count | Violations |
|---|---|---|---|
| `9ef280d`, with the earlier recorder | 60,000 to 60,025 | 26 schedules | 0 |
| `9cbeba7` | From 61,000, the first with each new fault, gating or PyTorch | 36 schedules | 4, in the next table |
| With the fix of `status` | Those four again | 4 schedules | 1, in the next table |
| `9ef280d`, simulator | 430 from offset 810,000 in each of the seven ranges | 3,010 | 0 |
| `9ef280d`, simulator with gated uploads | 400 from 29,810,000 | 400 | 0 |

No schedule lost committed data, restored a wrong state or gave wrong bytes.

| Violation | Seeds | Cause and state |
|---|---|---|
| `status` omitted the lost variables during each election. | 61077, 61100, 61118 | A bug: only a running leader added them. Fixed, with a simulator scenario that fails before it. |
| A stop's manifest was unverified. | 61059 | Every worker was killed in the step after the snapshot, which `docs/api.md` permits. The check knew only exceptions. It now needs an exception or an agent's report of a crash, before the manifest. |
| A `checkpoint` command printed a traceback. | 61059, second run | It preceded the next launch's first generation, and its refusal quoted the failed job's traceback. The check now tells that from a traceback of the command. |

The 36 schedules checked 14,325 steps, 992 restores, 396 commits and 27,598 status replies. 28 had five launchers, and 13 PyTorch.

| Promise | Evidence in the 36 |
|---|---|
| 1, 5: durable and verified | 12,839 synced records; 17,257 read-backs; 4,258 presence checks; 41 repeated presence rounds; 51 aborts |
| 2: exactly once, bit for bit | Every step, 1,299 reads of output, 1,146 of saved state and 12 exports equal the model |
| 3, 4: newest checkpoint, fencing | 992 restores, 39 commits on demand, 8 rollbacks and 4 resumes from an archive |
| Gates change no result | 92 gated commits; 35 kills and pauses after a withheld credit; 10 corrupted sources; 12 corruptions of incoming files |
| Patches change no record | 10,292 applied and 17 refused; 5 old disk images and 8 wipes |
| Launches | 1 expired `--allow-change` refused, and 1 in a directed schedule; 6 lost variables, and 4 launches refused for one |
| Bad machines and moves | 6 machines that failed every step; 16 quarantines; 6 moves |

No read-back expired on real processes; only the simulator covers that. Nor does a schedule end with a variable undeclared.

All 27 planted bugs are detected, four of them new. `random_hash_seed` was reported as missed, because it expected a check that
had been renamed. A test now compares those names too.

The bound of `test_3000_checkpoints` hides no leak. Over 9,000 commits the coordinator has 444 to 548 objects. Without the output
segments, whose count is logarithmic, it has 388 to 420, with no trend.

Seen by reading, and not reproduced:

- A repeated presence check may take twice as long as the expired one, a pause of the leader included. So after two pauses in a row,
  a commit can rest on a check that is much older than one failure timeout.
- With closed gates, an upload sends nothing for 512 KiB times its streams divided by its rate. Below about 0.25 MB/s that exceeds
  the leader's progress timeout. The attempt is then aborted, and repeated without gating.

A second reader checked the changes to `manifests_verified` and `readable` against `docs/api.md`. Both accept
only what it states: an unverified manifest after a failed step that follows a stop, and a refusal that quotes
the job's error.

## After the last fixes

Commit `05c79a1` passed 30 of 30 schedules, seeds 62,000 to 62,029: 13,743 steps, 820 restores and 374 commits, 47 of them gated.
None of them lost a variable or failed every step on one machine. It also passed 820 of 820 simulator seeds: 160 from
29,930,000, and 110 from offset 930,000 in each of the other six ranges. No check was changed, and no seed was repeated.

The audit never compares the state after a changed initial value. A review of `4463f57` found two wrong results there, with no
error. Both were reproduced in one process on `05c79a1`. That fix does work: 113 of 3,000 random replacements fail before it, and 0 after.

- `4463f57` compares key paths with `startswith`. If the key `best` gets a new value, and a step had made it an alias of
  `best_scores` with the initial contents of `best`, then `best_scores` is not restored.
- The key path of an `Enum` key holds a node index, as in 0.2.0. If changed code adds a container before such a dict, its arrays
  are restored into other arrays, and variables that refer to them are wrong: 12 and 10 where 3 and 30 were expected.

Both are fixed. Paths are compared by whole segments. Naming a key by its member would need a migration of the stored origins,
so a restore instead detects shifted indexes, gives those items new objects, and names the variables that refer to the initial ones.
A module under such a key is then refused. It misses a shift that leaves every saved origin valid, if the keys are not enumeration members.

## A status request during a launch

`test_stored_mix_stays_exact_...[packed-interrupted]` failed once under load, and passed 42 repetitions. Its traceback was not kept.
File times show that the test ended 0.2 s after the launcher replaced `launch.json`, before any worker ran. `Job.open_directory` read
that file twice, so it could combine the ended launch's token file and addresses with the new launch's live process. A test that
forces this order failed with `FileNotFoundError`. The file is now read once. That this was the observed failure is inferred.

## Results of the sixth audit

It covers the changes since `86ed77d`. Half of the schedules now have milestones, and six in ten write an archive, which a client
reads throughout. `archive_faults.py` blocks a writer at one of five points of a copy, and then kills it or pauses it until a
later copy has ended, in half of the cases with its leader. It also interrupts the store, and resumes from the archive after deleting
the cluster. `disk_faults.py` delays and fails `fsync`. All figures are measured, with 2 to 4 runnable threads for each core.

| Source | Seeds | Schedules | Product faults | Wrong checks |
|---|---|---|---|---|
| `c5f4aec`, with the earlier recorder | From 65,000 | 24 | 0 | 0 |
| `b57ad48` | From 65,103 | 100 | 2 | 10 |
| `e98cca8` | From 65,300, and 4 failed seeds | 84 | 0 | 1 |
| `6e1420c` | From 65,400 | 24 | 0 | 1 |
| `7f0a6cc` | 44 from 66,000; 20 from 66,100; 24 from 66,200 | 88 | 1 | 0 |
| `bc8e6f5` | From 66,300, and 66,036 | 23 | 1 | 0 |
| `de5ee96`, after the last fix | 20 from 66,400; 14 from 66,500; and 66,302 | 35 | 0 | 0 |

A run from 65,100 was ended after 5 passes, because the recorder passed `--archive-seconds` without `--archive`.
The simulator passed all its seeds in the ten ranges: 6,000 on `7f0a6cc` from offset 660,000, and 940 on `de5ee96` from 670,000.
All 36 planted bugs are detected on both commits. Nine are new. Two of those needed another change or schedule, because the first
one showed no effect.

No schedule lost committed data, restored a wrong state or gave wrong bytes. Each fix has a test that fails before it.

| Bug | Seeds | Fix |
|---|---|---|
| A job whose data was damaged beyond repair retried an impossible last copy until `--archive-timeout`, and did not show its error meanwhile. | 65159, 65194 | `12b1ce0`: it waits for unreachable data, but not for lost data. |
| `verify` waited 10 s for each fragment of a paused machine, and the finished job waited for that reader. | 66036 | `bc8e6f5`: a node that has timed out counts as unreachable for the rest of the command. |
| A read called an intact archive damaged. A repeated copy had replaced an output file, and its record had the same version. | 66302 | `de5ee96`: a reader compares the records, not their versions. |

The evidence of the 146 schedules from `7f0a6cc` on, with that of the last 35 in parentheses:

| Promise | Evidence |
|---|---|
| 1: durable and verified | 2,503 commits; 80,774 (19,640) synced records; 104,734 (21,901) read-backs; 24,523 (5,638) presence checks |
| 2: exactly once, bit for bit | 65,181 (15,483) steps, 6,390 reads of output, 6,652 of state, 61 exports and 9,474 (2,360) reads of archives equal the model |
| 3: the newest checkpoint | 4,887 (1,248) restores; 231 commits on demand; 68 rollbacks; 96 resumes from an archive |
| 4: fencing | The generation of each step in those restores, states and exports; 17 resumed old leaders; 82 archive writers resumed after a later copy |
| 5: never incomplete | 200 aborts; 27 corrupt local sets refused; 19 corrupted upload buffers; 16 commits after silent corruption, 12 with deltas and 8 of shares; 1,453 failed calls of `fsync` |
| Programs | 114 with deltas; 53 with shares; 18 with FSDP2 or ZeRO; 34 mixed; 35 packed; 16 moves; 364 gated commits; 285 local sets during an upload |
| Archives and history | 1,507 records; 202 failed copies; 29 repeated milestones; 647 failures that had to be counted; 198 membership changes |

### Checks that were wrong

| Check | Seeds | What it now accepts |
|---|---|---|
| `local_sets_used` | 65103 and 5 others | A recovery during a milestone's upload resumes at that milestone. `milestones_not_skipped` was added, and forbids a later step. |
| `fencing`, `exactly_once`, `archives_match_model` | 65142, 65192 | A job resumes from an archive that a rollback has not reached. The lineage then omits the generations after that rollback. |
| `trial_once` | 65147 | A second trial, if the job failed before the commit after the first. |
| `planned_stops_exact` | 65172 | A drain aborts a milestone whose base is on the drained machine, and its steps are repeated. With a fixed interval and no local snapshots, that costs up to one interval. |
| `lost_variables_reported` | 65324 | A job from an archive that precedes every step without the variable does not name it. |
| `archives_pruned` | 65416 | A paused writer leaves its record after the last copy. Readers ignore it. |

### On real machines, with an archive

`ad3d921` ran 200 steps of 16 workers, and 2 spares, on two-core VMs. Two more VMs held an S3 server and the client. The job had gated
uploads, local snapshots, deltas, shares, packed data, a milestone every 25 steps and a copy every 15 s. The fault plan had five
partitions (two workers, two coordinators, the store, an even split, and one in one direction), two power losses on all of the job's machines,
one on a single machine, and a slow disk. Steps sleep, so this is a control-plane test.

There was no violation in 4,158 steps, 160 restores, 16 commits (10 gated), 2,576 status replies, 195 reads of output and 443 of the archive.

Commit `f87181d`, which differs from `de5ee96` only by a [reverted rule](comparison-64.md#one-core-and-one-machine), passed 16 of 16
schedules from seed 70,000.

## Client histories for 0.5.0

[`experiments/client_history`](experiments/client_history/README.md) now also destroys 5 of 12 machines after SIGTERM, 3 of 12 without
notice, and one domain while another is cut off. It damages and stalls manifest files, and continues a killed job of 0.4.0.
A sampler reads the disks every 40 ms, and counts a manifest's copies as soon as one node has accepted its record.
Steps sleep, so these are control-plane tests.

| Source | Seeds | Requests | Faults | Manifests | Violations |
|---|---|---|---|---|---|
| `1ab7bc6`, earlier episodes | 80,001 and 80,002 | 745 | 69 | | 1 wrong check |
| Drafts of `da4f22d`, without wide codes | 80,003 and 80,004 (earlier episodes); 80,012 to 80,014 | 1,581 | 154 | 369 | 1 wrong check |
| `5e74cc0`, without manifest files | 80,011 | 224 | 52 | | Only `no_manifest_sample`, as expected |
| `a655c65`, with all features | 80,020 to 80,023 | 680 | 78 | 200 | 1 `no_redundancy` |

Each job finished with the model's state and output. Two checks contradicted the manual:

- 80,001: a machine that restarted just after the job had finished exited 75. `exit_code` now accepts that from a command that started
  in the last episode and ran no rank, and rejects 0 from one that started after a client had seen `finished`.
- 80,003: `hold` required progress while the only coordinator was cut off. The check is unchanged, and batches use three coordinators.

In 80,020, a machine lost power 0.2 s after SIGTERM and restarted 4 s later. The pending drain then removed the restarted machine.
The job ran on with `redundancy` 3 and 11 voters, while the recorder waited 70 s for 12. The check is unchanged.

The checker detects all 23 planted violations. It omits:

- Syncs. A kill keeps the page cache, so the sampler shows only that a file was written.
- Whether a node that the record omits was unavailable for three failure timeouts. Any fault of the last 20 s excuses the omission.
- Whether a job that stopped after a mass notice could have continued, and a notice that is too short for the data: a state has under 15 MB.
- Codes wider than 8+3, and holder groups. These runs also had no S3 archive.

### With resizes, packed ranks, moving coordinators and relays

| The manual's promise | Episode or client | Check |
|---|---|---|
| A job without spares goes on after the losses that it survives, with the same bits. | `lose_ranks`, then faults and a drain while it is packed | `no_progress`, `restored_state`, `output_prefix` |
| It survives the loss of all coordinators' machines, and may restart at new addresses. | `lose_coordinators`, `move_all` | The same, and `stale_read` |
| `--join` may name any live machine. | 40% of the clients' commands | Every check of a reply |
| A killed or stopped relay costs only time. | `relay_storm`, and the other episodes' kills and pauses | `no_progress`, `exit_code` |
| A resize applies each record once, keeps the output of removed ranks, and is atomic under kills. | `resize`, also with upgrades, rollbacks and imports | `restored_state`, `output_cut`, `export_content`, `worker_count_changed` |
| `records` and `audit` describe the committed steps. | The readers | `records_content`, `audit_content` |
| SIGTERM to serving machines moves their data first. | The end of each run on 8 or more machines without racks | `final_result` |
| A machine that restarts after SIGTERM rejoins. | `interrupted_notice`, the schedule of 80,020 | `no_redundancy` |
| Jobs of 0.4.0 and of format 5 resume, and `--prestart` changes no bit. | `upgrade`; about a third of the runs | All |

The host had 40 to 190 runnable threads on 32 cores. The runs used 1 to 3 coordinators.

| Source | Seeds | Requests | Faults | Manifests | Violations |
|---|---|---|---|---|---|
| `5c43e8db`, earlier episodes | 90,000 to 90,003 | 573 | 80 | 7 | 3 `no_manifest_sample`: the sampler could not yet read format 6. 1 old status without a quorum, which is documented. |
| `be9f2780` to `010d7f74` | 90,004 to 90,006; 90,010 to 90,033 | 4,705 | 654 | 1,899 | 90,023; 1 fault of the recorder |
| `5f0db2f8` to `1435d24b` | 90,034 to 90,056; 90,900 | 6,823 | 757 | 2,495 | 90,056 |
| `1435d24b`, all with `--prestart` | 90,110 to 90,115 | 982 | 140 | 329 | None |

No run lost data or gave a wrong state or output. Two found bugs, which are fixed, each with a test that failed before:

- 90,023: a job waited instead of packing its ranks. On a machine without storage or a coordinator, the first agent hosts the witness.
  The extra agent inherited it, waited for its directory's lock, and never reported. The simulator does not run the launcher's code that starts it.
- 90,056: after a resize from 6 ranks to 1, a stored move of a removed rank crashed the leader three times. The reset of those moves ran
  before the launch had recorded its worker count.

In 90,024, the job ran too fast after a resize to one rank, and finished in the middle of its schedule. Its only rank is now the slow one.
The violation of 80,020 did not recur in more than 30 episodes.

The checker detects 28 planted violations. One was at first missed, because it reversed the digests of an export with one rank. With the offset
of `read_rows` removed from the source, a run reported `restored_state`. These runs had no S3 archive, no DNS name and no `--allow-change workers@STEP`.

### With adoptions, disk snapshots, metrics, phases and backups

| The manual's promise | Check | Occurrences in the last 29 runs |
|---|---|---|
| A recovery may finish the interrupted checkpoint, which is then like any other. | Every check of a state or an output | 40 adoptions, of which 28 committed. 27 were followed at once by faults, the leader's death, a stop or the loss of all machines. |
| One snapshot buffer changes no bit, and a damaged file costs only time. | The same | 442 restored ranks; 8 corrupted or truncated files |
| Each logged value is committed once, also through rollbacks, resizes and archives. | `metrics_not_once`, `metrics_content` | 389 reads |
| No committed step is replaced by another execution of it. | `committed_step_replaced`, from the logged generation | The same reads |
| The last checkpoint before a value that is not finite is kept, and `status` names the step and rank. | `finite_checkpoint_lost`, `non_finite_origin` | 16 runs |
| `--stop-at-step` commits that step and no later one. | `stop_step_missed`, `stop_step_passed` | 11 launches |
| `logs` gives each line once, with its rank and generation. | `log_label`, `log_line_repeated` | 79 reads |
| A job resumes exactly in any phase. | `restored_state` | 243 ranks in a later phase, and 8 at a boundary |
| A prestarted process that has read a changed file is discarded. | `stale_setup` | 136 prestarted ranks; 25 discards for the file, and 12 for a killed tracer |
| Idle extra agents change no result. | Every check | 3 runs with a slow import |
| An old image keeps its contents in a backup, and no other disk makes one. | `backup_incomplete`, `needless_backup` | 5 episodes; 7 backups |
| A second `--host` on one machine is refused. | `second_host_accepted` | 4 commands |

These runs also had 11 changes of the worker count, 9 drains, 8 rollbacks, 3 imports, and 5 upgrades from 0.4.0 or format 5.
Two to six ran at once on three or five cores. Steps sleep, so they are control-plane tests.

| Source | Seeds | Requests | Faults | Manifests | Violations |
|---|---|---|---|---|---|
| `7ade97f5`, earlier episodes | 100,000 to 100,005 | 585 | 91 | 227 | None |
| `d0e53c9b` to `575bd2b5` | 100,010 to 100,013; 100,020 to 100,023 | 1,614 | 142 | 580 | 100,012; 1 timeout; 1 wrong check in 3 runs |
| `36ee4f1f` to `cbdae4f1` | The first four from 100,030, 100,040 and 100,050 | 2,804 | 270 | 658 | 1 timeout; 1 wrong check |
| `d5d12f42` | 100,060 and 100,061 | 783 | 53 | 116 | 1 timeout |
| `5cd320fb` | 100,062 to 100,067; 100,069 | 1,760 | 143 | 521 | 100,065 |

No run lost data or gave a wrong state, output or metric. Two showed faults of the system:

- 100,012: a tracer that had got SIGSTOP blocked a recovery for the 100 s until it was continued. Its process waits in a ptrace stop, which does not
  count as suspended. The agent now continues the tracer at the assignment, and a test failed before that.
- 100,065: a disk of 0.4.0 was cut off during the first election after the upgrade, made a backup, and called itself an old image.
  That release stored no process ids, so the disk cannot prove otherwise. It costs only space, and the manual now says so.

The three timeouts came with the schedules' limit of 1 to 1.3 MB/s on uploads, and commits or repairs went on during each:

- 100,011 and 100,051 (`no_progress`): a requested checkpoint waits for the running upload and then its own. Those took over 15 s in the first run, so
  throttled runs now allow a request 45 s. With eight phases in each snapshot, the second exceeded that too.
- 100,060 (`no_redundancy`): 380 MB of retained checkpoints were not repaired within 70 s. That check is unchanged.

Two checks contradicted the manual and were corrected: an archive has logs only after `--copy-to`, and `logs` reads no machine with `--no-storage`.
If all ranks ran on such machines, the command prints nothing and exits 0.

The self-test crashed on a run that lacked an event for one of its violations, and now skips those. It detected all that it planted in four runs, with and without resizes.
It plants none for `finite_checkpoint_lost`, `stop_step_passed`, `log_line_repeated`, `needless_backup` or `second_host_accepted`.

Not covered: a real shortage of memory, and so standbys without a rank; whether a restore really read a snapshot file or used an idle agent;
sums that are not finite; the disks of a copy that has run further; an S3 archive.

## After the last changes for 0.5.0

[The client histories](experiments/client_history/README.md#features) now also have an S3 archive, sums that are not finite, a name with many addresses in `--join`,
20 machines, a reported shortage of memory, and upgrades from format 6.
Three to seven ran at once on five cores. Steps sleep, so they are control-plane tests.

| Source | Seeds | Requests | Faults | Manifests | Violations |
|---|---|---|---|---|---|
| `74afbe27`, earlier episodes | 200,000 to 200,005; 100,051 and 100,060 again | 660 | 76 | 367 | `needless_backup` in 2 runs |
| `86d3ad44` | 200,010 to 200,019 | 1,588 | 158 | 593 | `needless_backup` in 1 run |
| `a0304fa7` | 200,020 to 200,029 | 2,097 | 200 | 574 | 1 fault of the recorder |
| `4641b006` | 200,038 to 200,043; 200,038 again | 1,496 | 99 | 442 | 1 `no_progress` |
| `28cee63d`, the final source | 200,050 to 200,057 | 1,508 | 137 | 344 | `needless_backup` in 1 run |

None of the 43 runs lost data or gave a wrong state, output or metric.

- `needless_backup` followed each of the four upgrades from 0.4.0, on 1 to 5 machines that started after the first election. That is documented and costs only space. The check is unchanged.
- 200,028: `logs` exited 1, because the recorder had not served the machines without storage. It now does, and the check no longer excuses them.
- 200,038: four requested checkpoints each took over 15 s, while the job committed six times. The audit and the simulator shared the cores, and the job's import computes for 3.2 s.
  Overload is the likely cause, but it is not proven. A second run passed with commits of up to 15 s. Side by side, `74afbe27` and the newer source both took 1 to 5 s for such a job's commits.

The 34 runs from 200,010 on, without the first of 200,038, had:

| Path | Count |
|---|---|
| Snapshot files that a recovery loaded; refused as corrupt; as truncated | 58; 5; 4 |
| Ranks restored on an idle extra agent | 4 |
| Agents whose snapshots moved to the disk and back for a reported shortage | 6 |
| Runs with a lasting sum that is not finite; with a single one; with a metric | 6; 6; 5 |
| Runs with S3; with the fleet's name; with 20 machines | 4; 7; 4 |
| Upgrades from 0.4.0; from format 5; from format 6 | 2; 1; 3 |
| Commits with gated bytes; on demand; adopted | 161; 35; 6 |
| Notices to 5 machines at once; moves of all machines; changes of the worker count | 11; 5; 5 |

The self-test now also plants the five violations that it lacked, and ten more. It detected all that it planted in two runs.

### The timeouts under throttled uploads

Neither is a fault of the system: the option's rate explains both. The two seeds now name other schedules, which pass.

- 100,051: with eight phases, the largest part has 32 MB, and 48 MB with its parity. At 1.3 MB/s that takes 37 s, and a request may wait for two uploads.
  Seed 200,011 has the same job: its commits took up to 35 s, and its requests up to 75 s. The timeout now follows from the bytes and the rate.
- 100,060: each agent's repairs keep that rate too, and store whole objects. Four agents need at least 73 s for 380 MB, and the check allows 70 s.
  This is computed, not reproduced. The check is unchanged.

### The audit and the simulator

| Source | Seeds | Result |
|---|---|---|
| `c9c1c558`, audit | From 200,000 | 6 passed. 200,003 showed a wrong check. 2 timed out, and 4 were ended without a verdict. |
| `7055fb3d`, audit, with the final source | 200,100 to 200,115 | 16 of 16 passed: 6,449 steps, 484 restores, 271 commits (64 gated), 257 faults and 8,278 status replies |
| `28cee63d`, audit | 200,009 and 200,010, which had timed out | Both passed alone on the cores |
| `a0304fa7`, simulator | 40 from offset 200,000 in each of 24 ranges | 2 of 960 failed |
| `3c64a374`, simulator | 60 from offsets 301,000 to 304,000 in 20 ranges | 1,200 passed |
| `28cee63d`, simulator | 30 or 40 from offsets 400,000 to 404,000 in 21 ranges | 710 passed, and the scenarios caught every planted bug |

Both failures are older than `74afbe27`. Each is fixed, with a test that failed before:

- 41,200,019: a storage node raised `KeyError` if its first write of a manifest hung.
- 23,200,013: kills of agents during an outage of the dataset's store counted as failures at one step, and twelve ended the job. Kills of workers were already exempt.

In 200,003, `manifests_on_majority` did not see the nodes that `rollback` starts for a local job. They now have the probes, and the seed passes.
The timeouts, and one in a repetition of that seed, came from running the audit beside client histories. Autogroups gave a whole `stepmark run`
the weight of one of about 50 sessions, and one launch took 67 s to start. The same effect had slowed the histories' own clients fivefold.

33 of the audit's 37 planted bugs were detected at once. The others are detected now:

- `untracked_write` and `invalid_snapshot_uploaded` need the background copy, and so two cores for each rank. Their job now has two ranks.
- `shared_base` showed in one of two runs on `74afbe27`, and a new shortcut bypassed its line. It now always reuses the newest checkpoint's objects.
- `archived_output_reordered` showed in the second of two runs, and is unchanged.

Not covered: a real memory limit, a name server, more than 20 machines (so no relay omits a sample), the disks of a copy that has run further,
syncs under a real power loss, and parts above 32 MB in the histories. The final source had no history with `slow_import`.

## Power losses, hung disks and slow machines

The history tester, a model, ran unchanged `node` commands with their own network and pid namespaces and loop-mounted ext4 disks. A power loss shut the
file system down without a log flush, which drops unsynced writes. A hung disk was a frozen file system, so its reads still worked. The cores were shared.

| Runs | Faults | Result |
|---|---|---|
| 13 histories on 6 to 8 machines (seeds 1, 10 to 17, 30 to 32 and 40), with 77 episodes and 423 restores | Power losses of some or all machines; hung, full, failing and wiped disks; partitions, slow links, pauses, kills and expiring notices | No violation. Single fragments were repaired in all, and three had gated commits. |
| 5 histories on 7 or 8 machines (seeds 1, 2, 5, 6 and 8), with 42 losses | Each destroyed as many failure domains as `redundancy` allowed at that moment | Nothing was lost. A sixth run ended with an error of the harness. |
| 2 outages of 330 s | All links down, and all disks hung | Both jobs continued by themselves. |
| One rank of 1.05 GB | A slow and a hung holder in an awaited upload, a lost machine, a power loss | Every restore had the right bits. |
| `stepmark run` with an archive | 5 power losses, and one after each of the end, `export`, `archive`, `pin` and `rollback` | Nothing was lost. The destination's deleted claim file can return. |
| The audit: 910,000 to 910,003, and nine seeds from 920,011 to 920,123 with two faults of `overlap_faults.py` each | | 910,000 failed once, because a scheduled commit ended the job before `lose_variable` had requested one. That fault now accepts it. |

Reading `drop_slow_stream` led to three bugs, each with one slow machine. In a notice of 30 s, a slow target or source of a copied fragment lost a pinned checkpoint,
which 0.5.0 did not. So did a slow spare that had the rewrite, also in 0.5.0. A restore of plain copies never left a slow holder. All four scripts pass since `f8e887cc`.

Not run: disks whose reads hang, states above 2 GiB, several slow machines in one notice, and a notice in which every link is slower than 2 MB/s.
There, the new rule for slow tasks restarts transfers that no other agent does faster.
