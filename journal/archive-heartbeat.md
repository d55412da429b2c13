# Telling a running job's archive from a lost job's

## Problem

`--from-archive A --archive A` is how a lost job continues, so the new job takes A at its first copy. The same command, typed while A's job ran, fenced that job's copies and pruned its checkpoints.
Between two copies, which are an hour apart, nothing in A showed the difference.

## Options

All but the chosen one were judged by reading.

| Option | Result |
|---|---|
| Ask the job at the addresses in its archive | A debugging run has neither its token nor a route, and a successor may have the same addresses. |
| Count the age of the last copy | A lost job could not continue for an hour. |
| The successor writes a request, to which a running job objects | A refused command would write to the archive, and every takeover would wait, also after a `stop`. |
| The running job takes the archive back | The successor has pruned it by then. |
| **The leader rewrites a file in each failure timeout** | Chosen (`parts/archive_heartbeat.py`). The refusal only reads. |

The check runs twice. Before a job is created, it refuses the command, and skips the wait if the local clock says that the file is old. The copy that takes the archive checks again, and
compares no clocks. That also covers a job that gets `--archive A` in a later launch. A `node` command checks only when it is about to create the job, because a replacement machine has the same options as its running job.

The file names its launch, so an archive with that launch's outcome needs no wait, and the job's end needs no deletion.

## Cost

One listing, one read and one write of 32 bytes every 5 s, in a thread of the leader. After a loss, the successor's first copy starts 20 s later, while its steps go on. If it ends sooner, its exit waits for that.
A successor that starts within 20 s of the loss also waits for the rest of that time.

## Left

A job that writes no heartbeat looks lost: one of 0.5.0, and one without a leader or a route to the store. A resume that is not accepted yet writes [another file](bugs/import_takes_running_archive.md#a-resume-in-its-set-up).
A copy of the run directories is [refused while the original runs](bugs/copy_takes_running_archive.md). So is one whose machines still have the original. Any other looks like a job that has moved.
