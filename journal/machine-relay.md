# One connection for each machine

## The problem

Every agent and storage node had a connection to every coordinator, and sent each its whole report 1.2 times a second. At 16,384
ranks on 2,048 machines that is 18,432 connections and 22,000 messages a second on each coordinator, standbys included. Decoding and
handling a report took 22 µs, which projects to 0.45 core before any socket or tick.

Every launcher also polled the leader, and asked the standbys if the leader took more than 1 s. It then printed `electing a leader`
while nothing had failed.

The rules are in [the protocol reference](../docs/internals/protocol.md#relays).

## Which process hosts the relay

These options were compared by reading. Only the last two were built.

| Host | Its death | Its pause | Verdict |
|---|---|---|---|
| The storage node | Also loses the machine's ranks | A hung disk could silence them | A storage fault must not start a generation. |
| A thread of the launcher | Nothing new: all nodes end with it | Ctrl-Z would stall the job, which goes on today | It also shares a GIL with the display and the logs. |
| A process of its own | One generation, as for a killed agent. The local snapshots survive. | As for a stopped agent, and the storage node times out | Chosen for `stepmark node`. It takes 18 MB of private memory. |
| Each node, for itself | The node's | The node's | Chosen for `stepmark run`, whose nodes count as machines. |

A leader cannot tell a killed relay from a killed launcher, and must act on the second at once. So a relay's death is not free.

The plan was to replace TCP acknowledgements with local process state. That covers a stopped agent, but not a frozen container, whose
relay is frozen too. The leader therefore keeps both: the relay lists the processes that exist, and a silent relay's own
acknowledgements stand for its agents. A stopped relay would then hide a dead agent, so the launcher kills it when another node exits.

## What standbys get

| Option | Why not, or why |
|---|---|
| No connection until a failover | The candidate would do 2,048 handshakes during the election. 516 machines took a coordinator over 3 s of CPU time to admit, on a busy host. |
| Only changes, or slow heartbeats | A standby would hold reports of very different ages, and the rules for copied disks compare the nodes' sequences. |
| An idle connection, and no state | Chosen. A muted standby is like a coordinator that has just started, which every rule already allows for. A failover costs one more round trip. |

So a machine has one *active* connection, and an idle one to each standby.

## Measurements

All are control-plane tests on a shared 32-core host with a load average of 60 to 170. CPU times there are inflated, and wall times
mean little. `journal/experiments/coordinator_load.py --workers 4096 --agents 8 --processes 3`, one run each:

| Variant | Leader, idle (cores) | Leader, each of three commits (CPU seconds) | Standby, idle (cores) |
|---|---|---|---|
| As built | 0.19 | 1.9, 1.7, 1.5 | 0.014 |
| Without heartbeats | 0.30 | 2.4, 3.4, 2.7 | 0.015 |
| Without omitted fields | 0.20 | 1.8, 2.2, 2.4 | 0.014 |
| Without either | 0.23 | 2.4, 3.0, 2.8 | 0.012 |

The last row should be the worst, so the noise is about 30%. A muted standby used 0.013 core with 512 ranks too, and 0.036 with 16,384.
The gain of sending the status in the storage heartbeat's packet was not measured alone.

| Message | Bytes | Decoding, best of 200 (µs) |
|---|---|---|
| An agent's report with a prepared part | 1,994 | 9.9 |
| Without its environment of 12 entries | 1,728 | 7.1 |
| Without its upload | 1,140 | 4.9 |
| Its heartbeat | 202 | 1.0 |

Small jobs: four `node` commands and three ranks, before and after in turn, four times. Medians in seconds, and the worst in brackets:

| | Samples of each | Before | After |
|---|---|---|---|
| Start until the ranks run | 4 | 3.67 (9.81) | 3.88 (7.66) |
| Commit latency | 70 and 71 | 0.128 (3.11) | 0.128 (1.62) |
| Killed worker, until the ranks run again | 8 | 0.26 (2.43) | 0.21 (1.73) |
| Killed agent | 8 | 0.25 (3.63) | 0.22 (2.04) |
| Killed leader | 8 | 0.58 (2.72) | 0.45 (1.35) |

These differences are within the host's noise.

In the simulator, with 15 seeds, a commit took 0.582 s before and after, and the recovery of a worker 0.245 and 0.244 s. That of a leader went
from 0.433 to 0.468 s, because unmuting takes one more tick, which the simulator delays by up to 30 ms.

**The target for 16,384 ranks on 2,048 machines was not shown.** At a load average of about 110, the idle leader used 0.49 core. A commit took
10 to 11 s of its CPU time and 12 to 17 s in all, against a target of 3 s. A run of ten minutes had false failures once the load average
reached 160, when the emulating processes were starved too. With 4,096 ranks, about two thirds of the leader's time was its ticks, and one third
its connections. There an election took 1.1 to 1.2 s, and a standby's takeover 1.6 to 1.7 s. These runs need repeating on a quiet host.

## What failed

- A command without a generation took it from the storage reports. A muted standby has none, so it dropped a `stop` at the failover.
  The leader's report now has its generation.
- Muting first depended only on the leader's word. A leader that no node could hear, or whose connections were reset, then delayed its
  successor by T / 2 or more. Now one storage node without a leader unmutes the standbys. The cost is that they stay unmuted while
  such a node is up, such as a copied disk or a machine that is cut off from the leader.
- After unmuting, a candidate waited T / 6 for the machine of a silent leader, which is the one least likely to answer.
- A late `MachineReport` was first dropped as a whole, which would also lose another process's change. Each report is now judged by its own counter.
- After a partition, a standby unmuted a returning voter and got its report at once, and the leader only with the next heartbeat. In 1 of 10
  seeds the standby deposed a healthy leader. The first guess, a heartbeat without its base, was wrong. Now every message has the
  whole report of a voter that hears no leader.

## Left

- Reports are now sent as updates, and large jobs send fewer samples: see [leader-scaling.md](leader-scaling.md#the-second-pass).
- "Relay" also names a storage node that passes a record on.
