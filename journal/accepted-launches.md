# What a refused command may change

## Problem

Eight bugs had one cause: a launch acted on its command line before anything had checked it. It rewrote `launch.json`, recorded its `--archive` and
its retention options, moved milestones to that archive, took the archive from another job, and replaced the job's state by `failed`.

## Design

There are two points of acceptance, because the nodes can compare a command with the job only after an election.

| Refused by | What stays as it was |
|---|---|
| The command, before it starts a node | Every byte. The checks precede the lease, and a new directory is removed again. |
| The nodes, before the launch has completed a step | Every byte of each archive. The job's state, checkpoints, output, options and view of its archive. |

The second kind still writes `launch.json`, the ballot, the process ids and the launch's log: its events, its timeline and `Outcome.refusal`.
`LaunchSection.cleared_outcome` already marked a launch as not yet accepted, but only after an outcome. It now does so for every job with a checkpoint, and
`coordinator/archive/permission.py` derives from it whether a launch may write.

## Options

| Option | Result |
|---|---|
| A refusal writes no record | By reading: the other launchers learn their result from the record, and an election writes it anyway. |
| A fourth outcome state, `interrupted` | By reading: every launcher waits for one of three final states, so a serving command would never end. Chosen instead: `stopped` with `is_interrupted`, which stored and archived states show as `interrupted`. |
| No copy at all before the acceptance | It would undo [a fix](bugs/waiting_launch_makes_no_archive_copy.md): a launch that lacks agents must complete an abandoned archive. It may, after three failure timeouts. |
| That exception for any URL | The first version. A large job that starts slowly would still have moved its milestones to a mistaken URL, so it now covers only the recorded one. |

A wrong guess: delaying the copy seemed to change nothing else. But the schedule then took the resumed checkpoint for a new one, and
`test_launch_after_a_crash_archives_a_new_checkpoint` failed. It now observes the interval while it waits.

Another: the first version accepted a launch once its ranks had restored their states. But they report that before they request a batch, and check lost variables
and earlier formats only then. A refused upgrade still converted its archive, which only the run with the real 0.3.0 showed.

## Cost

A launch's first copy starts after its first step. An error in the set-up or in that step counts as a refusal, unless it is a failed replay check. An imported job has no copy before its first commit, like a new job.

## Left

- `--from-archive A --archive A` takes the archive from a job that still runs. The archive of a running job looks like that of a lost one.
- The store's owner is read in the background. If that takes longer than the first step, another job's URL fails the job instead of refusing the launch.
