# Fresh processes and verified resumes

## Problem

At `c78ec48`, 24 of 51 small deterministic programs resumed to another result with exit code 0. Two
causes were on the worker's side. A survivor kept its process, so module-level seeding did not run
again. And 37 of 42 manifests held no digests, because a commit did not wait for the next step.

## One recovery path

Every worker is killed when its generation ends. That deleted the interrupts, the comparison of
module-level objects and the startup watchdog (342 lines; [interrupts.md](interrupts.md) has their
history). [standby-or-fork.md](standby-or-fork.md) compares the two ways to hide the import.

| Decision | Alternative | Why |
|---|---|---|
| Kill at the leader's last directive | At the new generation's first | Unmapping 1.2 GB overlaps the election. |
| The standby starts 1 s after the first step | At once | Its import competed with the restore, and jobs of a second paid for it. |
| The agent is a subreaper and kills every orphan | A process group for each worker | Signals to a node's group must still reach its worker, and `setsid` escapes a group. |
| The next process exists before the exit is reported; a crash loop delays only its setup message | Sleep, then start it | `KillWorker` during the sleep had no target, and the job hung in `starting`. |
| A peer that is dropped before its hello is answered connects again | Report a failure | The old worker shares the listening socket until it dies. |

A wrong guess: the progress page needed no initial value. Zero means "waiting for rank 0", so three
ranks that imported PyTorch for 10 s under load were reported as a broken link.

## Where the reference digests go

A model has about 1,000 key paths. At 512 ranks, a path and a digest for each would make a manifest
of 24 MB.

| Option | Cost |
|---|---|
| Append them to the part | The upload starts one step later: L + 2 s, and a stop takes a step plus an upload. |
| A stored object of their own | One more upload before each commit, and one more read in each recovery. |
| **In the manifest, bounded** | A 64-bit total decides. Two bytes for each key locate the difference, and the resumed state supplies the names. Above 131,072 keys in the job, consecutive keys share two bytes, and the error names a range. |

The digests of later steps go to a memory file of the agent, with one `pwrite` for each step. A
message for each step would wake the agent up to 10,000 times a second. The log is adopted only by the
same rank, with the same fingerprints, from a generation since the checkpoint's. Without the last
condition, an agent that was a spare in between could hold steps of a history that started from other
unseeded weights.

## How long a commit waits for the next step

A timeout for every checkpoint was rejected. A job that evaluates at each multiple of
`--checkpoint-steps` would then have only unverified manifests. Only a stop or a move has a timeout,
because a scheduler's SIGKILL follows.

If a held snapshot is aborted, the state has already moved on by one step. The ranks go on stepping
and take the next permit, which is simpler than keeping the old boundary.

## `torch.distributed`

A hash of each collective's bytes fails for every DDP job. DDP regroups its buckets after the first
iteration of each process and broadcasts the new order, so a resumed step makes other calls. The check
sums the elements' bits, which no grouping changes, and leaves out DDP's own int32 messages and pickles.
A permutation of a tensor escapes that sum, and shows in the state's digests.

## The trial restore

It needed no change in the worker. The coordinator asks for a checkpoint, withholds permits for 28
steps, and then asks for a held snapshot that it never commits. The reference step of that snapshot
leaves the state's digests in the agent's log, where the next generation finds them.

## Cost

Measured on one machine with 8 workers, in three alternating runs of each commit. C has a 95% interval of 80 to
190 ms in each direction, so its difference is within the noise. L grew by the step that a commit waits for.

```sh
stepmark bench --cores-per-worker 2 --storage-nodes 8 --checkpoint-steps 4 --checkpoint-count 4 \
    --fault kill-worker --fault-count 1
```

| | `c78ec48` | `f14d61f` |
|---|---|---|
| Pause, ms | 3.4, 3.6, 3.2 | 10.1, 9.4, 8.9 |
| C, raw, ms | 70, 121, 56 | 139, 122, 104 |
| C, corrected for drift, ms | 52, 28, 28 | 100, 30, 37 |
| L, s | 1.6 | 3.8 |
| R, s | 0.73, 0.78, 0.76 | 0.44, 0.55, 0.44 |
