# A notice is a deadline

[One plan](repair-plan.md) has since replaced the rules of urgency below, and closed the notice during an upload.

**Problem.** SIGTERM to 5 of 12 machines with 4 spares stopped the job. Their commands exited after 3 s, and the deletion of their
disks then destroyed 16 of 17 objects. With enough spares, repairs were paced, ran two at a time, and waited for the next
generation's set-up, so two of three drains missed a 30 s notice when the set-up took 20 s.

**Decision.**

- The leader decides an outcome as before, but commits it only once the signalled machines hold no fragment, and the others are a
  quorum that can restart. Launchers exit on the outcome, so they need no new state.
- During a notice every agent rewrites, and no transfer is paced. Objects that would become unreadable come first: the newest
  checkpoint, the output, pins and milestones, and then the rest.
- A rewrite may commit during a set-up, unless a rank is still reading that object. A drain interrupts a set-up on its machine
  that has lasted half a failure timeout.
- A notice that would stop the job takes effect after two heartbeats, or at once when too few machines remain to take the data.
- After the outcome, the commit that ends the last archive copy waits in the same way. A launcher that serves the job sends its notice, and
  exits once the status releases it. Its request has the generation of that moment, so it cannot stop a later launch.
- A served job moves data only if it could not survive without the signalled machines.
- A notice names its launcher, because it may arrive after a reboot.

| Rejected option | Why (by reasoning) |
|---|---|
| Always move the data of a served job | SIGTERM also restarts and ends such machines. Ending five one by one would leave three voters and less parity. |
| Commit the outcome first | The other launchers have ended their agents by then. |
| Act on each notice at once | SIGTERM to all machines could place the last checkpoint on the few whose notice arrives last. |
| Abort an upload that has fragments on signalled machines | Staggered signals would abort every attempt. |
| Always remove the signalled machines' votes | [Staggered signals](bugs/staggered_sigterm_leaves_three_voters.md) leave three voters. |

**Measured,** once, with 12 commands on one shared host and 8 ranks of 16 MB whose steps sleep, so it is a control-plane test: the five
commands exited 75 after 2.1 s. Without their disks, `verify` read all 17 objects (269 MB) with redundancy 2. The gain of each
change alone, and large states, were not measured. **Simulated:** 120 random schedules of notices with crashes all finished.

**Limits.** SIGTERM moves nothing once the launchers have begun to exit. A serving machine that exits with data that could not move prints no warning.
With too few spares, the other machines take [further ranks](packed-ranks.md).

## The ranks come first

**Problem.** On [68 machines](preemptible-fleet.md), a notice stopped the job for a commit of 25 s and a restore of 16 s. Another commit for which the job waited took 17 s,
and the restore after a lost machine 8 s. The difference is the evacuation. A machine holds a fragment of 40 in 68 objects, and a rewrite reads and stores a whole object. So one notice
made all agents move more than a checkpoint's bytes at full speed, just while the ranks waited for their own transfers. That raised the
redundancy of checkpoints that were about to be retired from 7 to 8. I had suspected the download itself.

**Decision.**

- An evacuation is *urgent* if some object would keep less than half of its redundancy, rounded down, or the job is ending. Then nothing has changed.
- Otherwise no rewrite starts while the ranks wait for an upload, a read-back or a download, and only agents without a rank get one, if there are any.
- The spare that is likely to get a draining rank downloads its part as soon as that is stored, as in an adoption. This gains
  most for a small part, whose upload ends early. The largest part overlaps only the read-back.

**Cost.** With few spares, a drain completes later, and its machine may be reclaimed first. That is a loss which the redundancy covers.

**Measured** with `random_faults.py --workers 6 --spares 2 --kinds notice`, states of 15 to 285 MB, and all eight launchers on four cores of a loaded host. One run of each version had two notices:

| Seconds | Before | After |
|---|---|---|
| Cost of a notice, mean | 6.6 | 3.6 |
| The held commit; it takes 1.1 to 1.3 s without a notice | 4.3, 5.6 | 2.5, 1.6 |
| From the assignment until the ranks run | 1.1, 1.0 | 1.0, 0.8 |

The early download's gain alone was not measured. The 16 s of the large run are explained by inference, because its logs were not kept.

**Open: a notice during an upload.** In the next run on 68 machines, a notice came 30 s into a gated upload. The hurried rest took 18 s, and the machine was gone 12 s into the held commit,
before its part was stored. The job lost those 12 s and 15 steps. Aborting the first upload would have left about 26 s for a commit of 17 s, but a miss then returns the job a whole interval further.
Storing the leaving rank's part first would let an adoption finish the commit. Neither is built.
