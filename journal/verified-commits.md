# Verified commits

## Problem

With a mostly unchanged state, fragments of the first checkpoint were corrupted on 3 of 5 nodes. `checkpoint` and
`stop` both reported commits, and the resume failed. Three things were wrong. Holders were asked only about the
objects that an attempt had uploaded. They answered from a set in memory and a `stat`. And every retained checkpoint
named the same base. The simulator missed it because its corruption deleted fragments, and its checker looked at an
object only in the first record that named it.

## What a commit checks

| Option | Verdict |
|---|---|
| No deltas | Sends ten times the bytes for a state that is 90% frozen. |
| Scrub more often | Shortens the window and does not close it. |
| Read only reused objects | Saves the cost below for dense state, but a new fragment waits for the slowest rank, and a disk may store other bytes than it received. |
| Read every fragment of every part | Chosen. It is one rule, whatever objects a part names, and it replaced the set in memory. |

Holders read with `O_DIRECT` after dropping the file's cached pages, in 4 threads at upload priority. A repeated
request returns a count of reads, so a long check goes on and a stalled one ends after 2 failure timeouts. An attempt
waits for all holders before it aborts, so one retry finds all damage. The retry is a new attempt at a later step,
or at the same one for `stop`. Sending the same snapshot again would need a second upload protocol for a rare case.

Reading back adds a way to hang: a disk that accepts writes and corrupts them would abort every attempt. After two
failures in a row, placement avoids the node for 10 minutes. One failure is not enough, because one bad sector would
narrow the code. A disk that reads slowly but steadily still delays commits: comparing holders' times, as uploads do,
would blame the holders of the largest part.

## The age of a read-back

A confirmation used to stay valid for good. The trial restore's held snapshot was read back during a long step, its
fragments were deleted, and `stop` committed it. A slow holder, a pending record write and a repair that waits for a
restore open the same gap. So the rule is in `HolderConfirmation`, which every commit of an object passes through.

| Option | Verdict |
|---|---|
| Read back only when a commit is allowed | Fixes the trial restore and none of the others. |
| Expire a read-back after a few seconds | Repeats 130 ms of CPU time for each part whenever one holder is late. |
| A long-lived read-back, then a short-lived check of presence | Chosen. It adds one round trip, and one 4 KiB read for each fragment. |

A read-back is valid for 24 failure timeouts plus the mean holder's bytes at 10 MB/s, or 160 s for 400 MB. Presence
is valid for one failure timeout. Ages count from the request, because a reply may wait in the socket of a paused
leader. With a fixed limit a slower disk would never commit, so a repetition also gets twice the last round's duration.

Damage within those limits is committed, and so is damage after the proposal. A later leader must write that
record back unchecked, because it may already count as saved. Parity and repair cover these like any later damage.

## Cost

Measured in one run for each state that alternates by checkpoint, 6 checkpoints each, with 2 ranks of 400 MB in a
3 + 2 code. The storage nodes shared the ranks' two cores, and the machine had a load average near 50 on 32 cores,
so wall times are inflated and C is noisy.

```sh
python -m journal.experiments.single_machine --workers 2 --storage-nodes 5 --step-seconds 0.7 \
    --checkpoint-steps 12 --checkpoint-count 12 --variants unpaced,unpaced+noread [--frozen-fraction 0.9]
```

| | Dense, no read | Dense, read | 90% frozen, no read | 90% frozen, read |
|---|---|---|---|---|
| CPU per part, sending + receiving (ms) | 897 | 879 | 144 | 132 |
| CPU per part, verifying (ms) | 3 | 130 | 3 | Not measured; the bytes are 1.1 times as many |
| Commit latency (s) | 5.5 | 6.8 | 1.2 | 2.0 |
| C (ms, with the standard error) | 962 ± 317 | 951 ± 197 | 209 ± 21 | 417 ± 15 |

Verification costs about 0.2 s of CPU time for each stored GB. That is 15% of a full upload, and as much as the whole
upload of a small delta. On a disk that reads 200 MB/s, 500 MB of fragments add 2.5 s of latency (projected).

## Two bases

A new checkpoint may reuse an object of any retained checkpoint but the newest. With deltas, checkpoints therefore
alternate between two bases, and the first two are full. A frozen state takes twice the disk space that it did,
which is still no more than a dense one. A third parity fragment would be cheaper, but it does not help when an
object is lost as a whole.

## Output

Reading all output at every commit would take time quadratic in the job's length. A commit checks the trailers and
sizes of earlier segments and needs enough fragments to read each; repair restores their redundancy meanwhile. The
unfinished last segment is uploaded with every checkpoint, even if unchanged, so it heals itself. The scrub and the
final checkpoint read the data.

Output that is lost for good cannot be computed again from a retained checkpoint. Before, the job went on and exited
with 0. Aborting every checkpoint would run on without saving anything. Now the job fails and names the rank and the
bytes, and `--accept-lost-output` lets a user keep the state. Output on unreachable nodes is not lost: checkpoints
wait, and the status names the nodes.

## Wrong guesses

The checker first blamed the system for a fragment that was lost and then came back with an old disk image. It now
forgets a loss when an image restores the fragment.
