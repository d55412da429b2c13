# Repairing single fragments

**Problem.** With 480 ranks of 400 MB, steps were 28% longer during repairs, which moved 1.46 TB ([measured](time-profile.md)). A rewrite read and stored a whole object to replace
one fragment, at full speed, and also in the checkpoint that the next commit retired. The target is 5% and half the bytes. **The steps [became slower](time-profile-after-tails.md#the-targets),** because a paced checkpoint replaces the repairs.

## Decision

An object is *at risk* once its redundancy is at most half of a new object's, or at most 2.

| Change | Its own gain | Its cost |
|---|---|---|
| The checkpoint that the next commit retires is repaired only where it is at risk, or for `drain`. | Nearly all of the simulated bytes below | That fallback has 5 to 7 of its 8 parity fragments until the commit. |
| A signalled machine does not wait for that checkpoint. | With 100 machines, all five commands exit within a notice of 30 s. With copies alone, one did. | The same |
| A repair stores only the missing fragments, under the old key. | 413 MB instead of 900 | Former holders keep their fragments. |
| It copies a fragment whose holder still runs. | 25 MB | None found |
| Unless at risk, its read and its write together take as long as the last commit, at 20 MB/s or more. Waiting ranks lift that limit at both ends. | Not measured | With closed gates, 80 MB took 8.4 s instead of 0.3 s. |
| Unless at risk, the checkpoint that replaces repairs may be gated. | In the recorded run, a gated upload cost 0.5 s and a paced one 7.6 s. | There, it committed after 22 to 45 s instead of 12 to 17. |
| Rewrites wait for that checkpoint's snapshot for [two more steps](bugs/rewrites_race_their_checkpoint.md). | The slowest case with a spare takes 41 s instead of 50.5. | Up to two steps if no snapshot comes |

[fragment_repair_costs.py](experiments/fragment_repair_costs.py) **measures** one object of 400 MB in 32+8, with 41 servers and the agent in one process, on shared cores. The three kinds alternate three times.

| | MB | Seconds | CPU seconds of all nodes |
|---|---|---|---|
| Whole rewrite | 900 | 2.65 to 3.26 | 3.82 to 4.29 |
| Rebuild of one fragment | 413 | 1.64 to 1.81 | 2.58 to 2.61 |
| Copy of one fragment | 25 | 0.08 to 0.10 | 0.07 |

**A rebuild is no substitute for a checkpoint after a large loss.** After 5%, nearly every object lacks a fragment. Rebuilding all reads and writes about 205 GB through 20 spares. A checkpoint
sends 240 GB from 480 machines, may be gated, and shortens the next rollback. After one loss, 40 rebuilds would be only 17 GB, but they take three rounds on 19 spares. Where links are the limit, that is
2.3 uploads, beyond the promise of two. So the rule stays: a checkpoint, unless the idle agents need one round.

## Where speed and safety conflict

The newest state must be redundant within 20 s and two uploads, so its repair is never deferred, and the output's is never paced. A loss of 5% usually leaves some object at risk. Its checkpoint is then
paced and not gated, and costs the steps about 7.6 s. The older checkpoint's objects in that holder group move at full speed. Below 32 machines every loss is a risk, so only the bytes of each repair fall.

A single stream also has no other to be compared with, so [one slow machine lost a notice](bugs/slow_machine_loses_notice.md). The deferral and the retries now have [a time limit](bugs/deferred_repair_waits_without_limit.md) and [a count](bugs/lost_replacements_repeat.md).

## Options

| Option | Result |
|---|---|
| A new key, with hard links to the kept fragments | A file's trailer names its key, and all 40 holders would write and sync. |
| A key for each fragment | Reports, confirmations, `restoring_keys` and `source_keys` would all have to translate keys. |
| **The old key with new holders** | No node deletes a fragment of a live key, so older manifests stay readable and nothing protects the new fragments specially. The task's key fences the writes. |
| Delete the fragments of former holders | A node that lags or has restarted could delete one that a later commit names. Instead, `replaced_count` triggers a whole rewrite once it reaches the data count. That alone bounds no share of the disks: a tester's reboots filled them. |
| Remove the whole rewrite | Compaction, import, a change of the code and fleets without a free node need it. Both share the plan, the tasks, the download and the sender. |
| Call only half of the parity a risk | With a parity of 3, a notice then left the older checkpoint at 2, and six scenarios that require full redundancy after a drain failed. The floor of 2 keeps them. |

## Simulated

[large_repairs.py](experiments/large_repairs.py) runs one seed for each row, with steps of 3 s. Links are the only limit, and gates are not modelled. Bytes are in parts, for up to 120 s.
After 5%, the old code had not finished by then. Both versions also send one checkpoint, of about 1.3 parts for each rank. With it, 500 machines move 13% fewer bytes after one loss, and at least 41% fewer after 25.
The rows with 25 losses, with 5 losses, and with notices to 3, 10, 23 and 24 machines ran before the longer wait for the snapshot, as did the loss of one of 100.

| Machines, spares | Lost | Repair bytes, before | Now | Newest state redundant, before | Now | Bound |
|---|---|---|---|---|---|---|
| 100, 5 | 1 | 43 | 0.0 | 38 s | 38 s | 49 s |
| 100, 5 | 5 | 116 | 0.0 | 39 s | 39 s | 49 s |
| 500, 20 | 1 | 95 | 0.0 | 38 s | 38 s | 48 s |
| 500, 20 | 25 | 529 | 55 | 43 s | 43 s | 48 s |

Notices of 30 s. In every row all ranks moved and the job resumed from the held checkpoint, so only the step beside that upload was repeated. The old code moved the ranks just as soon.

| Machines, spares | Upload | Notices | Committed | Running | Drained in time, before | Now | Repair bytes, before | Now |
|---|---|---|---|---|---|---|---|---|
| 100, 5 | 14.7 s | 5 | 12.8 s | 20.5 s | 1 | 5 | 87 | 0.1 |
| 100, 5 | 14.7 s | 3, 25 s after 2 losses | 18.1 s | 25.7 s | 1 | 3 | 123 | 0.9 |
| 200, 8 | 9.2 s | 10 | 10.8 s | 16.4 s | | 10 | | 1.0 |
| 500, 25 | 9.4 s | 25 | 10.4 s | 15.8 s | | 25 | | 2.7 |
| 500, 20 | 13.8 s | 24 | 13.9 s | 21.8 s | 0 | 19 | 522 | 46 |
| 500, 25 | 16.0 s | 23, 25 s after 2 losses | 12.6 s | 21.8 s | | 15 | | 14 |

The commands that expire still hold output, or older objects at risk, because both yield to the held upload and the downloads. They are repaired as after a loss. No object fell below 4 of 6, or 5 of 8.
All 24 cases of [repair_times.py](experiments/repair_times.py) now meet their bound.

## Wrong guesses

- **Copying would let a drain finish within its notice.** A signalled machine holds as many bytes of each checkpoint as it uploads, and they leave through its own link.
- **The two slow cases came from the new leader's late start.** At least one came from rewrites that began half a second before the checkpoint.
- **A copy is a code with no parity.** The gated sender divides by that count. The tests had copied only small or ungated fragments.
- **A task that fails should rewrite the whole object next.** Each expired notice then cost whole rewrites, because its agent had failed and not its targets.
