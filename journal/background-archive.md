# Milestones, and archiving in the background

## Problem

A job's results lived only on its machines. `stepmark archive` needs an operator, and relays every byte
through one process: 205 GB for the main job, or 27 minutes at 1 Gbit/s (projected). An archive could
only be imported, and `--checkpoint-steps` skips a multiple during a slow upload, so no step was certain
to have a checkpoint.

## Who copies

| Option | Why not, or why |
|---|---|
| The leader runs `stepmark archive` | One link and one core for all bytes |
| Storage nodes upload their fragments | 8 times the files, and a second reader for the code. A repair would change the archive. |
| **Each agent uploads whole objects** | The existing format. A whole part is still in the agent's buffer, so it crosses the network once. |

The buffer is not locked, because that would delay the next snapshot. Each block is checked against its
digest as it is sent. If the worker has overwritten one, the upload is discarded, and the object is
downloaded to a temporary file, as in a repair. Deltas, shares and output always take that path. A
scheduled copy starts just after a commit, when the buffer has the longest time left.

Reads of the buffer wait for the machine's gate, but do not fall below 10 MB/s. Each byte is read twice, so
a rank that never waits needs 80 s for 400 MB. The download of the fallback is not gated.

## Stale writers

The first design kept one `record` file and named objects by digest. Both fail with a paused writer: it
replaces a newer record, or deletes an object that it found unused before a later copy named it again. A
conditional write repairs only the first, and s3fs documents `mode="create"` as known to work only on AWS.

The second design let the control record name the archive's last acknowledged record. It failed when the
URL changed from A to B and back, or was spelled differently: the job saw A as new and would have pruned its
milestones.

So the store alone decides. Each name has one writer. A copy writes a writer file and then lists; its
predecessor writes its record and then lists. One of them sees the other, so either the copy builds on that
record or the predecessor prunes nothing. The control record adds only the rollbacks, and the archive that the job
was created from. The files of an interrupted copy have higher ids than the newest record, so the next
leader reuses them with no further state.

fsspec's `with open(...)` publishes the bytes written so far if the body raises. `write_chunks` now discards them.

Two copies of one run directory have one job id. At first only the one with the lower sequence was refused, and
only until it had caught up. It then reused the other's output segments: in a test the archive said `finished`
and passed `verify`, but had 1 of the 3 lines that the job had added. Comparing the output would mean reading all of it
for each copy, because compaction changes the segments. Instead, each write of the control record notes its sequence
under the leader's random launch id, and a job extends only an archive whose version vector its own includes. That
takes 12 bytes per launcher that has led. A directory that is restored from an older backup therefore needs a new URL.

## Another job's URL

The launcher cannot check it, because an empty replacement machine looks like a new job. A check before the creation
would make training wait for the store. So each coordinator reads the archive's owner in a thread, and the one that
starts the launch fails it if the answer arrives within 60 s and the job has not archived to that URL. Any
later conflict fails only the copies.

A job that is created from an archive continues its timeline. Its first copy used to replace the only failure history left.

## Exact milestones

Ranks wait at a multiple until they have a permit, and then go on during the upload. Holding them until
the commit would cost its latency each time, and the manifest would have no reference step. Instead, nothing
past an uncommitted milestone is committed: a recovery ignores later local snapshots, and an abort starts a new
generation. A milestone is copied during the pause, because a step that writes early would abort the
background copy in each repetition.

Waiting ranks cancelled the trial restore, so a job with a milestone every 30 steps or fewer would never have
had one. The trial now ends at a milestone, or starts there if less than half of it has run.

54 milestones of the main job take 27 GB on each machine. The cluster therefore releases one once it is archived.
During a long outage they could fill the disks, and no checkpoint would commit. So a milestone that would take
the cluster beyond 80% of its capacity, or beyond 100 milestones, is not kept, and `status` counts it.

## The end of the job

The outcome is committed first, so that a failure during the last copy repeats nothing, and the archived report has
the outcome. Exiting at once would let a scheduler destroy the only copy during a 7-minute outage. Waiting for ever
would hold 512 machines for a wrong bucket name. The nodes retry for an hour, and then exit with 75, for which
the same command continues. The first checkpoint is archived at once, so a wrong setting shows in the first minutes.

## Measured

`python -m journal.experiments.archive_timings s3 MEGABYTES`: 3 `stepmark node` launchers and SeaweedFS on one shared
machine with 32 cores and a load of 27 to 46, over HTTP on loopback. The ranges cover 3 runs, with 3 repetitions of
each command, and include its start.

| | 1 MB per rank | 150 MB per rank |
|---|---|---|
| Bytes of one copy | 9 MB | 456 MB |
| First copy, with the import of s3fs | 1.3 to 1.9 s | 3.6 to 4.6 s |
| Second copy | 0.22 to 0.35 s | 2.2 to 2.7 s |
| An agent's CPU time for the first copy | 0.76 to 0.82 s | 1.19 to 1.26 s |
| An agent's private memory after it (25 MB without) | 78 MB | 101 MB |
| `status --archive` | 0.9 to 1.5 s | 1.0 to 1.6 s |
| `output --archive`, 12 MB | 0.8 to 1.8 s | 0.8 to 1.9 s |
| `verify --archive`, two checkpoints | 1.0 to 1.7 s | 2.9 to 4.4 s |
| `export --archive` | 1.0 to 2.3 s | 4.0 to 5.5 s |

That is 3 ms of CPU time per MB. For 400 MB once an hour it projects to 1.2 s, or 0.03% if all of it delayed a step;
TLS adds to it. The delay of steps was not measured, because the machine was oversubscribed.

Simulated with 512 ranks, two copies took 76 ms of the leader's CPU time, and at most 11 ms in one decision.

## Tests

The simulator runs the production `ArchiveUpdate`, with faults between any two requests, and checks the whole archive
after each change. Seeds 37,000,000 to 37,000,999 pass, with 8,400 copies. Four rules were removed in turn. The scenarios caught
the three for milestones, but not the listing after the record, which now has its own test.

A trial with dropped packets found that agents were tried in order: 2 machines without a route to the store delayed
the last copy by 125 s, and a rack would have exceeded the hour. Agents that have reached the store now come first,
and after a failure the order is random.

A review found that a machine without the archive's mount could open a copy on its own disk, and then write all
of it because the other agents had failed. That counted as archived. The record of a directory is now written by another
machine than the one that opened the copy, and two agents that see different stores are both avoided.
