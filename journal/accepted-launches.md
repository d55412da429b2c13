# What a refused command may change

## Problem

Eight bugs had one cause: a launch acted on its command line before anything had checked it. It rewrote `launch.json`, recorded its `--archive` and
its retention options, moved milestones to that archive, took the archive from another job, and replaced the job's state by `failed`.

## Design

There are two points of acceptance, because the nodes can compare a command with the job only after an election.

| Refused by | What stays as it was |
|---|---|
| The command, before it starts a node | Every byte. The checks precede the lease, and a new directory is removed again. |
| The nodes, before the launch has completed a step | Every byte of each archive, once the launchers have deleted [their heartbeat](bugs/import_takes_running_archive.md#a-resume-in-its-set-up). Every file of the run directory, apart from the logs, the lease and the two files of a vote. In those, the job's state, checkpoints, output, options and view of its archive. |
| The same, in a local run that has converted the directory or added nodes | The votes too. The launcher puts the files back. |

The second kind still writes [the ballot](#why-the-ballot-is-written), the process ids and the launch's log: its events, its timeline and `Outcome.refusal`.
`LaunchSection.cleared_outcome` already marked a launch as not yet accepted, but only after an outcome. It now does so for every job with a checkpoint, and
`coordinator/archive/permission.py` derives from it whether a launch may write.

## Why the ballot is written

A refusal compares the command with the committed record. After a crash, no set of disks shows which record that is: a write may have reached a minority.
Only a promise and a write-back decide it, and the promise also fences the previous launch's leader, which may only be paused. The other machines then learn the refusal from
that record. Undoing a promise or an acceptance on some machines but not on others makes them old disk images, of which the protocol tolerates one. With a majority undone,
the next leader would reuse the generation, so one version would have two contents. Agreeing on the undo needs another durable write, whose last message can be lost too.

A local launcher holds every vote and outlives every node, so it can undo a launch. It does so only if the launch has changed more than the ballot. It keeps hard links
before the start, and restores them unless a pin, a commit or an archive copy came between. Files return first and are deleted last, so after a crash every vote has the files that it names. The next launch [completes the undo](bugs/crash_during_undo_blocks_job.md).
For every other refusal, that would link all fragments at each launch, reuse a generation in the logs, and drop the refusal from `status`, to gain nothing that a command can show.

A second model looked for a way to leave the votes byte for byte, by reading only, and found no safe one:

| Option | Verdict |
|---|---|
| Compare the command with the stored record before any node starts | A `node` command has only its own disk, which may lag or hold an uncommitted write, so it could refuse a correct command. Changed code, data and replays show only in ranks that have restored a checkpoint. |
| Elect in memory, and write the votes at the acceptance | A node that restarts has forgotten its promise, so a paused leader of the previous launch could commit beside the new one. |
| Write the new votes to other files | The directory still changes. Deleting them after a refusal is the undo above, and an earlier release would ignore the promise. |
| Undo every refused local launch | It does nothing for `node` commands, and the logs still change. It would put [an undo that has twice blocked a job](bugs/crash_during_undo_blocks_job.md) behind every mistyped command. |

Repairs do not wait for the acceptance, because a set-up may take an hour. So a refused launch of `node` commands that has other machines or domains than the record may move votes and fragments.

`pin` and `rollback` are accepted, and must write. On a local run of 0.5.0 their nodes keep format 6, which has every field that they change. With the real 0.5.0, `checkpoints`,
`status`, `verify` and a resume worked after both (checked by hand). An unaccepted launch or a serving command [keeps it too](bugs/refused_upgrade_converts_run.md), until it changes the job's data.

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

- Refused `node` commands still convert the directories of 0.4.0 and earlier. `test_refused_machines_of_an_older_release_keep_their_files[.]` is the expected failure.
- A refused import leaves its new job in the new directory, so that the corrected command does not import again.
- The store's owner is read in the background. If that takes longer than the first step, another job's URL fails the job instead of refusing the launch.
