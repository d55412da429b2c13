# The audit on real processes

The simulator drives the state machines. It does not run the launcher, the readers, the worker, the
sockets or the files. The audit runs all of them, and was written without writing any of the system.

```
python -m tests.audit --first-seed 0 --count 200      # audits src/ of HEAD, from a frozen copy
python -m tests.audit --seeds 232                     # the same schedule, not the same timing
python -m tests.audit.run_seed DIRECTORY              # checks a kept record again
```

## Design

The recorder (`recorder.py`, `faults.py`, `damage.py`, `clients.py`) writes a history: each request
with its start, end and reply, each restore and step of each worker, each fault and each exit. The
checker (`checker.py`) reads only that history and the model. A new fault is one registered function,
and a new promise is one registered generator. A test fails if a check has no doctored history that
it rejects.

The job has 3 to 5 ranks with 0.3 to 4 MB of state each, some of it 70 or 90% frozen, 9 skewed JSONL
shards, two epochs, and 0 to 250 kB of output per rank and step. Its float32 terms span 2^20, so a
sum depends on their order. About two thirds of the schedules use `stepmark run`; the others use five
`stepmark node` launchers. A schedule has 2 to 4 episodes of up to 6 overlapping faults, then faults
around the final checkpoint.

- **A deterministic job hides a fencing bug,** because an old generation computes the same bits. So
  the state also records which generation computed each step, outside the digest and the output. The
  checker derives from the restores which generation that must be.
- **The model** computes the records, their division into ranks and steps, and the order of the sums
  by itself. It takes only each epoch's permutation from a loader that never restarts. The
  exactly-once check does not use that permutation.
- **The job must outlast the schedule.** Past a step limit that the recorder moves, every step also
  sleeps, and the last step waits. Nine schedules share 8 cores, which stay saturated. This is a
  control-plane test, and gives no lost-time figure.

## Promises and their checks

| Promise | Check |
|---|---|
| A reported checkpoint is complete and readable (1, 5) | `commits_complete`, `states_match_model`, `readable` |
| Each record is applied exactly once (2) | `exactly_once` |
| State and output equal a failure-free run (2) | `states_match_model` at every step, `final_result` |
| A restart uses the newest commit, whole and at one step on all ranks (3) | `restores_newest`, `restores_whole` |
| Nothing from an older generation enters history (4) | `fencing`; no rank runs twice in a generation |
| Output is visible only at a commit, and never retracted | `output_prefix`, `commits_monotonic` |
| Reported commits never go backwards | `commits_monotonic`, across all kinds of reply |
| The loop ends only after the final commit | `final_result` |
| Parts survive 2 of 5 nodes, and are repaired; wiped nodes vote again | `readable`; `unattended` waits for redundancy 2 and 5 voters |
| Two checkpoints and all pinned ones are kept | `retention` |
| `stop`, `checkpoint`, `drain` and `pin` complete | `commands_complete`, exit codes in `unattended` |
| A hung or stopped worker is replaced; the job ends with no operator; no process is left | `unattended` |

Not audited here: network partitions and packet loss, power loss (SIGKILL keeps the page cache), full
or slow disks, failure-domain labels, TLS, `rollback`, `export`, archives, refusal of changed
settings, and large clusters. On many machines, `stop` waits for the other faults of its episode, and
faults strike at the end of the job only with `--keep-serving`.

## Results

Measured in three complete runs, while fixes were still being committed:

| Commit | Schedules | Passed | Faults and commands that fired | Failure |
|---|---|---|---|---|
| `daab115` | 100 | 99 | 849 | Seed 232: the lower bound described below |
| `b907181` | 130 | 129 | 1,075 | Seed 474: an error in the recorder |
| `90e315a` | 27 | 27 | 234 | |

They checked 107,415 steps, 4,404 restores, 36,913 status replies, 3,776 reads of output, 3,742 reads
of saved state and 804 runs of `verify`. About 190 more schedules ran in exploratory or interrupted
runs, and their failures are in the tables below. Eight cores run about 15 schedules a minute.

## What it found

No schedule lost committed data, restored a wrong state or gave wrong bytes. The bugs were in what is
reported, and in one decision to stop.

| Bug | Found by | State |
|---|---|---|
| After `stepmark drain`, a brief loss of any agent stopped the job with exit code 75. | Reading, then 2 schedules | Fixed: only a drain by SIGTERM may stop a job. |
| During a failover, `status --join` printed a standby's `committed_step` of 0. | 10 of the first 14 schedules | Fixed: the command waits for a leader. `Job.get_status` still returns the reply with `is_leader=False`, which the checker skips. |
| A paused leader woke and answered as leader: step 22 after step 40. | Reading, then a directed schedule, now the fault `revive_old_leader` | Fixed for `status`: after a pause it must commit a write first. A record request is covered only once the coordinator's node passes it the time. |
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

## Mistakes in the audit itself

- The cleanup killed by the session ids of launchers that it had already reaped. With 32,768 pids
  and hundreds of new processes and threads each second, an id can be reused within one schedule.
  One launcher died of a SIGKILL that its own schedule had not sent, and this is the likely cause.
  Launchers are now reaped last.
- A wipe began when a storage node's main thread had stopped, while another thread still wrote.
- `restores_newest` took the highest step among a generation's ranks. A doctored history showed it.
- The first workload (120 steps, up to 6 MB, 3 to 5 episodes) cost 40 to 70 core-seconds for each
  schedule. It was reduced for throughput to about 35. Seeds below 100 then named other schedules, and
  so do all seeds whenever a fault is added. A kept record holds its exact `scenario.json`.
