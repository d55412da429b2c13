# When to fail a job that cannot resume

## Problem

Release 0.4.0 printed a warning when a snapshot found an undeclared variable changed. The job ran on until its trial restore or
its first failure, and then every resume was refused. If the variable first changed after the trial, that could be days later.

## Options

None was timed, since they differ in what the user learns and loses.

| Option | Result |
|---|---|
| Exempt the constants that a read changes, such as a `Categorical` | The list of libraries cannot become complete, and real progress would still only get a warning. |
| The worker raises at the snapshot | Needs no change of the coordinator. But the message has only one rank's names, and the steps since the last checkpoint are lost. |
| The ranks gather their names at each snapshot | Complete, but adds a collective to every pause of every job. |
| **The leader commits the snapshot, and then fails the job** | The manifest already merges the names. Once they are listed, the job resumes from that step. |

A local snapshot with such a name makes a checkpoint due at once. If only the final snapshot has one, the job finishes with a
warning: its result is right, and a failure would keep the code after the loop from running.

Whether a resume needs a hook, a placeholder or a step's local is unknown at the snapshot. The first snapshot with a new one
[repeats the trial restore](bugs/late_change_fails_first_recovery.md) instead.

## Cost

A job that would never have had a failure now fails too. One whose variables first change in different phases fails once for each phase;
`stepmark check` over all phases does not collect them either, since its runs end in the same way.
