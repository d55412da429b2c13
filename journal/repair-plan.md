# One measure and one plan for repairs and evacuations

**Problem.** Testers, which were models, reproduced seventeen bugs with one cause. The leader, the drains, the rewrites and the launcher each decided
on their own what had to move, and whether it was moving. A notice could lose a job that a kill would not, nothing was repaired during a set-up,
and on 500 machines, notices to 5% started 481 rewrites that delayed the checkpoint that would have moved the ranks.

## Decision

| Part | Rule |
|---|---|
| The measure, `StorageMap` | A signalled node counts toward no redundancy, from the tick in which its notice arrives. `may_replace` guards each commit and rewrite. The status shows the same figure, also if it is negative. |
| The plan, `repair_plan.py` | A function of the record and the map. It gives each damaged object a priority. |
| The policy, `repair_policy.py` | Which agents may work, which priorities yield to the ranks' transfers, and whether a checkpoint is due instead. It has two timers, and no other state. |
| The tasks, `rewrites.py` | In each tick, a task that the plan or the policy no longer has is cancelled. Progress is bytes. |

The [launcher's half](signalled-commands.md) has no rule of its own beyond a timeout.

## Options

Those without figures were rejected by reasoning.

| Option | Result |
|---|---|
| Abort any upload with a fragment on a signalled machine | Staggered notices would abort every attempt. A comparison with the data that it replaces lets one notice pass, because both then lack one fragment. |
| Check only at the commit | It is safe, but spends the notice on an upload that cannot commit. The placement predicts the result, and the commit still checks it. |
| Delay the new checkpoint until the endangered objects have moved | A rewrite takes two transfers and a checkpoint one. Together they end no later, and the ranks move sooner. So both run, and all else yields. |
| Always repair the newest checkpoint with a new one | One corrupt fragment would cost 500 uploads. With long steps or in a set-up, there may be no snapshot for minutes. |
| Hold a finished rewrite back while a rank may read its source | That was the old rule, which lost a resized job. Keeping the old fragments costs only disk. |
| Cancel all tasks for each held checkpoint | Staggered notices would restart an endangered pin from its first byte. Such tasks now go on, although no new one starts. |
| Let rewrites outlast a change of the leader | The record would need each task's sources and agent. A new leader loses at most one rewrite's time, so it is not built. |
| List every rewrite in the record | It takes a write for each round. Only those that have run for half a failure timeout are listed. |
| Evacuate to two voters | Two voters survive no loss. Three, one of them signalled, survive one if that disk stays, and need `--accept-bare-majority` if not. |
| Start repair agents on request | It saves an idle process on each storage machine, but adds a protocol and a start-up to each notice. |

## Wrong guesses

- **The due checkpoint made SIGTERM to all machines slower.** The first of eight notices started an ordinary checkpoint, and the held one followed it, or was confined to the
  machines whose notice came last: 308 MB and no commit in 25 s. Replacing an upload that has barely begun gave commits after 14 s and 19 s, in one run each. A plain `stop` takes 12 s and 138 MB.
- **Ranks in their set-up are not simply idle.** Their tasks go on into the first steps, so during a notice within the parity they get none.
- **Evacuating to two machines must not follow from the count alone.** Ending five serving machines one by one then lowered a finished job's parity to 1.
  It caused four regressions. It now needs data or a majority that would be lost, a failure timeout without a further notice, and a job that [would otherwise go on](bugs/ending_serving_machines_lowers_parity.md).
- **An order of starts was not enough.** Older checkpoints without redundancy had taken every agent before the output's repair was due. An urgent repair now cancels a later one.
- **The need for a checkpoint was one tick old,** which started a second one after each commit.

## Results

These are control-plane tests on four shared cores, with one run each. The scripts are the testers'.

| Case | 0.5.0, by the testers | Now |
|---|---|---|
| Three of eight machines get a notice during an upload | The job is lost in 5 of 7 runs | It resumes |
| Three losses, 40 s apart, in a set-up of 60 s | `redundancy` 1, 0, -1 | 2 after each repair, and `verify` passes |
| Two of nine machines get a notice | The rank moves after 80 to 88 s and 13 rewrites | After 18 s and no rewrite |

**Simulated,** with 12 machines on links over which one upload takes 14.4 s: after a silent loss, the output is fully redundant in 20 to 25 s, and the newest checkpoint
in 34 to 48 s with six spares and 35 to 44 s with one. The aim, 20 s and two uploads, is 49 s. Packed ranks take 46 to 72 s, against 78 s. The loss of the leader's machine adds up to 4.5 s.
Nothing was measured at full size, and no change's gain was measured alone.

## Costs

- A loss that the spares cannot repair in one round causes one more checkpoint. So does a rise of the parity.
- A repeated upload wastes the bytes that it had sent.
- Long rewrites write during an election, which may delay its syncs.
- Replaced objects stay on disk until the ranks run.
- Each machine with `--agents 0` has one more process.

[Later work](fragment-repairs.md) replaces single fragments, and leaves a retiring checkpoint to the next commit.
