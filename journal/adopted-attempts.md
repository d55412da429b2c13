# Finishing the open attempt

## The problem

A lost machine rolled the job back to the last commit: half an interval, plus the commit latency L. At 512 ranks of 400 MB,
L is 33 s, because a commit waits for its slowest rank. The other ranks' parts are on other machines earlier than that. If the lost
rank is one of them, every byte of the checkpoint still exists, on disks or in the survivors' memory. The write-back of the next
generation deleted those fragments nonetheless.

With adoption, the latency that counts is

    effective L = D + F (L - D) / T

D is the mean time from the snapshot until a rank's part is durable, F the time that finishing adds to a recovery, and T the
interval. Commit events report D as `mean_part_durable_seconds`, and F as the `commit_latency_seconds` of an `adopted` commit.
The [protocol](../docs/internals/protocol.md#adopted-attempts) has the invariants and the rules.

## Options

The rejected options were judged by reasoning, and none was built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who knows that a part is durable | The leader, from the agents' last reports | The record, or the holders, so that a new leader could adopt too. That is a write for each rank, and helps in the 1 of 512 losses that also take the leader. |
| What keeps the fragments | One field, which the write-back sets only for an unresolved attempt of the running generation | Keeping all of the previous generation's fragments until the first assignment. Resolved attempts would look open again while nodes delete them, and every recovery would need their disk space. |
| How the manifest is built | The commit of local snapshots, with a synthetic report for each rank that uploads nothing | A second commit path. It would repeat the checks of boundaries, shares, output and holders. |
| A survivor's finished objects | Reused if they have full redundancy, and otherwise uploaded again from memory | Uploading all again: 7 to 9 s at 512 ranks, where one lost machine damages one holder group of 12. |
| A lost rank's object that lacks a holder | Rewritten before the commit | Committing it, and repairing it afterwards. No other manifest may be committed with less than full redundancy. |
| After an abort | One more try, which reuses nothing | Reusing again. A node reports missing fragments only of committed objects, so the leader would choose the damaged one again. |
| Jobs without local snapshots | No adoption | Their record names no running generation. A lost machine would also cost them less than a crashed worker. |

### Adopting a part before its last fragment

A part of 32+8 can be decoded from its first 32 fragments. That was not built. The senders advance their streams together, or serve
the one that is furthest behind, and each stream's digest is known only once the whole object has been read. Sending 32 fragments first
would lower D by a fifth: at most 7 s of 33 s, or 0.06 points of lost time for 512 ranks of 400 MB (**projected**). It needs 100 MB for the
parity of each 400 MB, or a second pass of about 0.15 s of CPU time. If 0.05 s of that reached C = 0.3 s, the gain would be gone.

## Measured

`journal/experiments/adoption/measure.py` runs six `node` commands on four cores of a shared AMD EPYC machine. Three ranks have
40, 80 and 120 MB of random state, which each step rewrites after 0.25 s of CPU work. They upload at 20 MB/s, every 80 steps. A random
rank's machine is destroyed, with its disk, at a random point of the 9 s of an upload. Three runs of each variant alternated,
with the same 12 faults. Each run's output equalled a model's. The cost is the time from the fault until the job is two steps past its furthest one.

| Faults | Count | Without adoption, s | With it, s |
|---|---|---|---|
| After the lost rank's upload had ended | 4 | 27.6 (26.5 to 29.2) | 7.9 (6.6 to 9.2) |
| Before that | 8 | 24.6 (21.6 to 27.9) | 24.5 (22.1 to 27.9) |
| All | 12 | 25.6 | 19.0 |

L was 9.5 s, D 6.4 s and F 0.65 to 0.76 s, so the effective L was 6.5 s. Of the 19.7 s that an adoption saved, 1.8 s are a side effect: a rollback first
waits half a failure timeout for the killed agent to restart, and an adoption does not unless a newer local snapshot exists.

Without a failure, adoption costs one dictionary entry for each rank and attempt. During it, the disks hold the interrupted
checkpoint beside the objects that replace parts of it: up to one more checkpoint. If they are full, the job rolls back.

**The gain is L - D, so it depends on the upload schedule.** Automatic pacing gives every rank the same duration, and then only the read-back and the
write of the record are gained. Gated uploads and a fixed rate with uneven states let most ranks finish early. With L = 33 s, F = 8 s and T = 100 s,
an effective L of 15 s needs D = 13.4 s (**projected**). These runs do not show D for a large fleet.

## Simulated

Seeds from 89,000,000 destroy one or two machines whose parts are durable, and inject another fault into 40% of the adoptions.

| Of 600 seeds with the first version, which all pass | Count |
|---|---|
| Tries | 892 |
| With two or more lost ranks | 393 |
| Commits | 511 |
| Aborted: a further rank was lost | 155 |
| Aborted: a holder failed, or a fragment was damaged or unavailable | 136 |
| Aborted at the deadline | 9 |
| Ended with their leader or their launch | 81 |

With the final rules, 360 further seeds pass, 60 of them with `--prestart`. They commit 318 of 484 tries.

The simulator catches six [planted bugs](../docs/internals/simulator.md#planted-bugs). An unacknowledged or degraded object gets into a
manifest only if the read-back is disabled too.

## What went wrong

- The first version aborted when a survivor was lost while it uploaded again, although its earlier part was durable. That was 126 of the
  155 aborts above. Machines that fail together are detected one after another, so such a rank's objects are now rewritten in the same try.
- The checker missed adopted *output* that was not read back. It compared output with the deadlines of the attempt that had uploaded it,
  and only parts with those of the attempt that committed them. A planted bug showed that.
- The write-back cannot know yet whether a rank's memory is lost, because a peer's broken connection is often reported first. So it
  also adopts after a plain crash. The commit of local snapshots then first retires the attempt, with one more write, to free the disks.
