# Launches, and what ends with them

## Problem

Three rules need to tell a user's restart from an automatic recovery. In 0.2.0 each process guessed.

| Case | Result in 0.2.0 |
|---|---|
| `--allow-change dataset`, then a machine restarts under a `TorchLoader` with a shuffle buffer | Exit code 0, with 369 of 400 records |
| `--allow-change dataset`, then the input is rewritten and all agents are killed | Exit code 0, in another record order |
| `--allow-change code`, then an imported file is edited and the agent is killed | Exit code 0, with the new code |
| A standby coordinator is paused during `stop`, rejoins the resumed job, and leads | It stops that job |

An agent took every checkpoint from before its own start for that of an earlier launch, and a
coordinator never let the option or a request expire. `test_launches.py` has these cases, and each fails
on 0.2.0. The third rule is new: a resume that loses a variable is refused, unless it is a recovery.

## What a launch is

| Option | Why not |
|---|---|
| The life of the leader's launcher | Each machine has its own launcher, so a failover or a restarted pod would accept a change again |
| An id that the user passes | Nothing forces a new one, and a scheduler repeats it |
| It ends only with an outcome | After Ctrl-C the user's next command would be a recovery, and its `--allow-change` would have no effect |
| It goes on while the options are equal | A second edit with `--allow-change code` would be refused |
| **It ends with an outcome, or when none of its launchers is left** | Chosen |

The record holds the launch's first generation, its launchers' ids (9 bytes each) and its allowed changes.
A checkpoint of that generation or a later one is the launch's own. The leader puts the result into each
assignment, so no worker decides from its own options.

- The decision waits until there is an agent for each rank. At the election, the only reports may be
  those of restarted storage machines.
- The first version read the allowed changes from each process's options. A machine that was paused
  through the end of one launch would have brought them into the next.
- A request carries the newest generation that its sender has seen. A stamp by the receiver is not
  enough, because a partition can delay the message until the next launch.
- A new launch needs one record write before its first step. After an outcome, or with local snapshots,
  that write exists anyway.

A scheduler that restarts every machine after a power loss looks like a user who does. It is a new
launch, which accepts its options again. `deploy/slurm.sbatch` therefore drops `--allow-change` in a requeue.

## Recording lost variables

This describes release 0.3.0. A recovery is now refused too: see
[lost_variable_job_keeps_committing](bugs/lost_variable_job_keeps_committing.md).

No commit may descend from a recovery whose lost names the record lacks.

| Option | Why not |
|---|---|
| The leader copies the manifest's names | Only the worker knows the declarations, and which variables were derived from the restored state |
| Each snapshot carries the names | A recovery from the final checkpoint takes no snapshot, although the code after the loop runs again |
| The agent reports them, and the rank goes on | A local snapshot can outlive both the agent and the leader. Planted as `unrecorded_loss`, this fails 7 of 1,000 seeds. |
| **A rank runs no step until the committed record has its names** | Chosen. 0 of the same 1,000 seeds fail. |

The wait is one heartbeat and one record write, and only for a name that is new.

A refusal uses one `all_gather` before the first step, so that no rank starts and the message has the
names of all ranks. A recovery skips it. Every generation before a launch's first commit is treated like its
first, and so is every resume from the trial's checkpoint. Otherwise a crash would turn a refusal into a loss.

A refused trial has compared nothing, so the next launch repeats it. Slow ranks do not move while the
newest checkpoint names a variable. A drain still goes ahead, because its machine may be leaving.
