# Rejected: replaying only the lost rank

**Problem.** When one machine of 512 is lost, all ranks restart and repeat the steps since the last commit. That cost 71 to 92 s in 0.4.0.

**Idea.** Log the results of the collectives. The survivors keep their processes, and only a replacement repeats the steps, from its
checkpoint and the log.

**Decision.** Not built. The survivors wait for the replay, so it saves only the waits for the slowest rank. A shorter commit and
recovery gain as much, and a [prestarted set-up](prestart.md) gains more. Those also help FSDP2, and keep one process for each generation.

## The prototype

`experiments/rank_replay/prototype.patch` applies to commit a9496af (`git apply`). With `REPLAY_LOG_DIRECTORY` and `REPLAY_RANKS`, a run
records its results. `python -m stepmark.replay_rank` then replays one rank, and compares its state with a later checkpoint. It does not
rejoin the survivors. These results are **measured**:

| Job, and a rank's state | The replay | Log per step, as a share of the state |
|---|---|---|
| The synthetic job, 401 MB | Equal values and output | 0.25% |
| DDP, 533 MB | Equal bytes, once the buckets were fixed before the loop | 25% |
| FSDP2, 0.5 MB | Equal bytes | 350%, and 31% that only the lost rank had |

So the log of a DDP job outgrows its checkpoint in four steps. The results of `reduce_scatter` exist only on the rank that is lost,
which excludes FSDP2 unless they are replicated in every step.

## The gain

`experiments/rank_replay/replay_model.py` **simulates** the lost time of 512 ranks from `experiments/machine_speeds.csv`. Unless a row says otherwise,
C = 0.3 s, L = 33 s, R = 8 s, and one machine is lost in three hours.

| Case | Global rollback | Replay on a random spare |
|---|---|---|
| Measured machine speeds | 1.13% | 0.92% |
| Equal speeds without jitter | 1.13% | 1.13% |
| L = 15 s and R = 3 s | 0.91% | 0.75% |
| 60 s of set-up | 1.68% | 1.47% |
| A failure every 1,350 s | 5.51% | 4.19% |

The wrong guess was that sparing 511 ranks their work would spare the job most of the time. It spares energy: the job advances no sooner
than its replacement does. The replacement also runs the whole set-up.

## The price

An estimated 1,500 to 2,000 lines, beside the global rollback, which remains for a second failure. These problems were found by reading:

- Survivors have already consumed the lost rank's contributions. A replay that differs gives a state that no failure-free run has, so peers would
  have to log a digest of each contribution.
- At the fault, some ranks have completed a collective and others have not, and sums overwrite their inputs.
- A process would span generations, while attempt numbers, buffers and fencing assume that it does not.
- Collectives of the set-up, and the barriers that timing inserts, do not repeat in a replay.

## A replay in the background

The same log could verify a checkpoint on a spare while the job runs. The prototype's replay then overwrote the live job's files,
because it repeats the job's side effects. `experiments/rank_replay/confine.py` prevents that with user and mount namespaces, which
Docker's default profile forbids. Landlock is allowed there, but makes ordinary writes raise. The trial restore therefore stays.
