# The simulator, and what it found

## Problem

The protocol had passed one smoke test. Its worst cases need three or four faults within
milliseconds of each other, which real processes almost never produce, and never twice.

## Design

| Question | Choice | Why |
|---|---|---|
| Real I/O layers on a virtual asyncio loop, or the state machines alone? | The machines, behind models of the I/O layers | The I/O layers use threads, memfds and blocking sockets. Only this option was built. The price is that the models can drift: `CheckpointSchedule.is_blocked` was added while the simulator was being written, and the model had to follow by hand. |
| Encode every message? | No; only the record is encoded | Messages are frozen structs, and a seed had to cost under 0.1 s. The scaling script does encode. |
| When does a fault strike? | Five in seven just after a protocol message | A commit takes about 30 ms of a 600 ms cycle, so uniform times would mostly hit idle nodes. Uniform times alone were not measured. |
| How are losses kept within the tolerance? | The injector looks at every disk and every coordinator | A fixed "one loss, then wait for repair" would never lose a disk during a repair or a membership change. Bugs 5 and 7 need that. |
| Check at the end or at each event? | At each event | A commit that is synced on a minority is wrong even when no crash follows. |

The failure timeout is 1.2 s, the smallest that keeps production's ratio of 6 heartbeats of 0.2 s. Idle
heartbeats are most of a seed's cost.

## Bugs

No seed broke a safety check on unpatched code. All seven bugs are stalls, or a wrong `failed` state.
The seeds are those of the simulator at the time; they select other schedules now. Each scenario
fails when its fix is reverted.

| # | Seeds | Symptom | Cause | Fix | Scenario |
|---|---|---|---|---|---|
| 1 | 131 | A restarted node never rejoins. | It knows only its seed addresses, and only the leader named other coordinators. The leader was a replacement host. | Standbys announce the coordinators. | `restarted_node_finds_a_leader...` |
| 2 | 266 | Nobody leads after a drain. | The hand-over directive had an empty address list, so the nodes disconnected from the successors. | It carries the list. | `hand_over_keeps_the_addresses...` |
| 3 | 1163, 1342 | `recovering` for minutes. | The agent passed the new assignment to a worker that was still hung in the old generation, and never kills a worker that has the current assignment. | The assignment waits until the worker has unwound. | `worker_that_does_not_unwind...` |
| 4 | 2215 | A restore waits forever for a node that is up. | A finished repair cannot commit during a restore. Its directive kept the holder addresses from its start, one of them `None`, and overwrote the restore's. | Tasks get current addresses. | `repair_task_learns_the_address...` |
| 5 | 860, 1530, 2701 | Quorum lost for good, with a majority of the old voters alive. | A joint record named nodes that had died within the failure timeout. One acceptor is enough to bind every later election to that set. | See below. | `change_of_voters_does_not_count...` |
| 6 | 24963 | The job is never created. | The only coordinator that may create it was draining, and deferred to a standby. | It defers only once a job exists. | `draining_coordinator_still_creates...` |
| 7 | 584 (with an unrelated planted bug) | A cut-off standby reports "a majority lost their data". | It judged by a member list that had been superseded. | No verdict while a voter is unreachable. | `stale_member_list_is_no_proof...` |

Bug 5 took two attempts. The first guess was that absent voters, which keep their vote for three
timeouts, made the new set fragile. Leaving them out of any change that happens anyway fixed seeds
1530 and 1012, but 2701 still failed and 860 now did: the set shrank from 6 to 4, of which 2 were
dead and looked live. The second fix writes the unchanged record first and counts only the nodes
that acknowledge it. That shortens the window from a failure timeout to one write, for one more
write per change. The window cannot be closed: some record has to be the first that binds
elections to the new set. The stated tolerance therefore includes the set that is being prepared.

Most of the first failures, 8 of 10 in 300 seeds, were of the documented kind: losses left a bare
majority, one of those nodes restarted, and the unconfirmed-node rule refused to elect. The job
waited with a message that did not name the way out. It now names `--accept-bare-majority`, and the
simulated operator passes it, in about one seed of eight. That is the rule's real cost. With 3
storage nodes, one lost disk and one restart before the new node is admitted need an operator.

None of those cases is within the reported redundancy. In 300 further seeds of six kinds, 27 needed the operator. Each had lost at least as many
domains as its voters tolerate, and had restarted another voter before a commit could replace them. In 3 of the 27 a witness was lost too, and the
others had named none. The simulated operator now fails the run unless more domains are lost or unconfirmed than the redundancy allows.

At e4dfd156, seed 37,000,110 with memory faults waited for a quorum for good. That was the simulated operator's fault. Of four storage nodes, one was destroyed, one was being drained
and one returned with an old disk image. A witness was destroyed too, and all machines restarted 1.7 s after a failover, before the new leader could replace either. The status rightly asked for
`--accept-bare-majority`. The operator withheld it because a superseded record had named the old image as a member. It now considers only current records, and with that change the seed passes at that commit.

A lone worker that hangs is replaced only after half an hour, because nobody waits for it. That is
intended, so the injector hangs a worker only when there are two or more.

## Are the two extra election rules needed?

Yes, both.

- **Unconfirmed nodes.** Without the rule, B and C elect a record that lacks a commit of A and B, once
  B is an old image and the agents have restarted too.
- **The probe round.** B promises generation 2, and the candidate pauses. B is rolled back and is
  confirmed again by the leader of generation 1. C promises. A and B commit. The candidate wakes,
  counts B's forgotten promise with C's, and overwrites that commit. The unconfirmed rule does not
  help, since B was confirmed when it promised. No random seed of 1,000 finds this schedule.

At first random seeds also missed the unconfirmed rule and the voting empty disk (0 of 1,000 each):
the agents' highest seen commit hides both, unless all agents restart at the same moment. The fault
`hide_commit` arranges that, and raised both to 23 to 31 of 1,000.

## Coordinator load

earlier-measurements.md has the table. The first run already met the target, with 0.30 cores at 4,096
workers. In the profile at 1,024 workers `advance()` took three quarters of the time, and decoding
and registering reports the rest. It scans every report about ten times a second: the group and
its failure detector 36% of `advance()`, agent directives 22%, storage directives 15%. Agent
directives now revisit only the unacknowledged ones, which cut their share to 11% (at 2,048). The
gain in total time is below the noise of the shared machine, on which the same run varied between
0.14 and 0.25 cores.

CPU time per commit barely grows with the cluster, because each prepared part wakes `advance()` and
the loop limits its duty cycle: a small cluster makes more, cheaper calls.

Without the relay the coordinator sends the whole record to each node, which is quadratic: 109 MB
per commit at 512 workers and 6.9 GB at 4,096. The script has no bandwidth limit, so its latencies
do not show that.

Sockets are not included. At 4,096 workers the coordinator handles about 15,000 frames a second, so
each 10 microseconds that asyncio spends on a frame adds 0.15 cores (projected).

## Counts of earlier sweeps

These were measured on releases up to 0.5.0.

Seeds 0 to 9,999 pass. They contain 128,000 checkpoints, 34,000 generations, 9,800 wiped disks, 6,000
rolled-back disks and 4,900 destroyed hosts. A seed takes 0.17 s of CPU time on a shared AMD EPYC machine.
Seeds 41,000,000 to 41,002,499, which add read errors and hung and full disks, pass too. So do seeds 89,000,000 to 89,000,599,
which finish about 500 interrupted checkpoints.

The simulated operator may pass `--accept-bare-majority`. 606 of 10,000 seeds need that: in 436 every host has a storage node, in 129
witnesses were lost too, and in 41 none was named.

| `--plant` | Failing seeds of 1,000 |
|---|---|
| `prefetch_cursor` | 1,000 |
| `missing_part` | 338 |
| `no_fencing` | 155 |
| `no_write_back` | 247 |
| `early_acknowledgement` | 990 |
| `voting_empty_disk` | 29 |
| `no_unconfirmed_rule` | 18 |
| `no_probe_round` | 0 |
| `no_holder_confirmation` | 128 |
| `unverified_base` | 32 |
| `unread_fragments` | 22 |
| `shared_base` | 694 |
| `unchecked_output` | 0 |
| `unsynced_witness` | 9 |
| `any_witness` | 5 |
| `unconfirmed_shutdown` | 0 |
| `differing_common_block` | 972, from 7,000,000 |
| `share_without_upload` | 1,000, from 7,000,000 |
| `absent_as_wiped` | 0 |
| `lasting_allowed_change` | 716, from 17,000,000 |
| `lasting_request` | Only its scenario |
| `unacknowledged_adoption` | Only its scenario |
| `hidden_stopped_agent` | Only its scenario |
