# Moving coordinators

## Problem

In 0.4.0 only the first three hosts of `--join` ran a coordinator. On 12 machines, replacing those three one by one left a job with
all of its data and no leader. A preemptible fleet replaces every machine in time, so every long job there ended this way.

## Design

[protocol.md](../docs/internals/protocol.md#coordinators) has the invariants and the rules. A coordinator has no durable state, and
ballots already allow any number of them. So the work is only to keep a few running, and to let every machine find them.

| Question | Choice | Rejected, and why |
|---|---|---|
| Where does a coordinator run? | The leader names three machines in the record, and launchers start the process. | One on every machine: each would connect to all others, and hold a process's memory. |
| What if all are lost? | Voters start one in turns of 1, 2, 4, ... machines. | One voter per turn: with T / 3 for each, eight lost successors would cost 13 s instead of 5 s (projected). |
| How is the new one found? | Launchers ask the successors and `--join`, but only while they hear no leader. | The new coordinator dials all machines: the record lacks those without a storage node, and moved disks have other addresses. |
| Who answers on a machine without one? | The launcher, on the coordinator's port. | The storage node: not every machine has one, and `--join` would need another port. |
| How do the nodes get the addresses? | From a memory file that the launcher writes. | A file in `--dir`: a full or hung disk must not cut a machine off. |
| Do the first hosts of `--join` give up the role? | No. They always run a coordinator, and displace an appointed standby. | Following only the record: a dedicated coordinator host would lose its role for good at a slow reboot, and its process may host a witness. |
| Which address does a coordinator announce? | Its `--host`. | Its entry of `--join`, as before: a DNS name may have one address at first and many later. |
| What prevents a second job? | Coordinators report to the launch's `--join`, and a creator first listens for T / 2. | Reports alone: empty machines that start together can create a job before the first redial. |

The pre-vote needed no change: a candidate campaigns only if a quorum hears no leader. A successor in a minority therefore stays a standby,
and its launcher stops it after the partition.

A machine starts a coordinator only while another machine answers it. Without that rule, a network outage of 20 s would start one on
each of 2,048 voters (projected), and all would connect to each other when it ends.

## Time from the loss until a step runs

Measured with [coordinator_loss.py](experiments/coordinator_loss.py): 12 `node` commands on one host, 4 ranks, T = 5 s. It is a control-plane test,
whose steps sleep. Each run's output equalled the reference. In 0.4.0 the job does not go on in the last two rows.

| Lost machines | Signal | Seconds, with 100 to 150 runnable threads on 32 cores |
|---|---|---|
| The leader's | SIGSTOP, so it is silent | 5.7, 5.9, 6.2, 6.4, 7.9 |
| The leader's | SIGKILL | 0.5, 0.7, 0.9, 3.1 |
| All three coordinators' | SIGSTOP | 5.5, 5.8, 6.2, 7.1 |
| All three coordinators' | SIGKILL | 4.4, 4.5, 4.7, 5.5 |

A silent leader costs T in any case, and the first successor starts within that time. So the loss of all coordinators is slower than
that of the leader only if their connections are reset. A launcher could start at once when all refuse connections. That was not built,
because a lost machine is silent.

## What failed

- The first successor started a coordinator right after a job's creation. Its turn counted from the launcher's start, because replies from before
  the job existed did not count as contact. Now they do.
- Three successors started instead of one. Each asked two random peers in a round, so the news of the first one came after the second turn.
  Successors now ask each other in every round, and the report of a new coordinator restarts the wait.
- The search first began after T / 3. The leader of a large job sends a status only every T / 4, so one slow tick would have made every
  launcher search. It now begins one heartbeat interval later.
- SIGTERM to the only coordinator's machine, and then to all others, left an appointed standby waiting 30 s for a paused machine. Its next command
  then missed the ended launch. After SIGTERM, only the leader and the first hosts of `--join` now wait for the others.
- Launchers printed `electing a leader` whenever a standby answered before a slow leader, and the leader did so for each planned generation.
  Only a candidate's own status now gives that line.

## Simulation

Seeds from 97,000,000 run the production `Succession` on 4 to 12 machines, under the usual random faults. They replace each machine at a new address,
destroy all coordinators' machines up to three times, and in 30% of the runs restart all disks behind a DNS name.

Of the first 320 seeds, one failed. The simulated operator withheld `--accept-bare-majority` for the old image of a node that had never voted.
With that corrected, and with relays, 400 of 400 seeds passed. They had 2,082 replaced machines, 545 losses of all coordinators and 114 restarts at new addresses.
In 40 of them the operator had to pass `--accept-bare-majority`, because restarts followed lost disks in a cluster without witnesses.
With only the replacements and the losses of coordinators, none of 60 seeds needed an operator.

On 128 simulated machines, steps ran 1.3 T after the loss of the three coordinators, and one successor had started. With the first five successors
lost too, they ran after 2.2 T, and five had started.

## Limits

- A machine that was away while every machine that it knows was replaced cannot find the job, unless `--join` has a DNS name.
  It has no live address to call. The leader would have to keep calling every former address, which may have a new owner, and the machine may have another one.
- Empty first hosts that are cut off from the job for T / 2 after their start still create a second one. It fails once it hears the first.
- A DNS name that has only one address until the job is created looks like a single host.
- With `--coordinators 1`, a drain of the leader's machine may restart the ranks twice: once for its rank, and once for the handover.
- The search was not measured beyond 12 machines. On 2,048, each successor's launcher would handle up to 2,048 handshakes in one thread.
