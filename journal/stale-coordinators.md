# Who speaks for a job

## Problem

A standby reads the record only when it is about to campaign, and a paused leader keeps its own. Both used that record for announcements, advice and events.
Eight bugs followed, such as [a moved job that took another job's machines](bugs/moved_job_takes_new_machines.md). The options below were compared by reasoning
and in the simulator. None has a cost that a benchmark would show.

## Announcements

Empty first hosts of `--join` must hear of the job, or `--create` makes a second one.

| Option | Verdict |
|---|---|
| Standbys follow every write | It sends each record to more machines, and a new launch still starts from the old one's addresses. |
| Only a leader with a quorum announces | A job that has lost its quorum together with its first hosts would be silent just when they return empty. |
| **Only the recorded launch announces, from the highest record that it can see** | Chosen. A served or resumed job is another launch, so it says nothing until it has recorded its own hosts. |

## Which of two jobs yields

| Option | Verdict |
|---|---|
| The one whose creating process still runs | The earlier rule. One restart ends it. |
| The one in its first launch | My first plan. Both may be, and a healthy job of many days would fail too. |
| The one with fewer commits | The mistaken job can overtake the other while that is down. |
| The later one, in any launch | A majority of forgotten directories could end a job that an operator has deliberately resumed. |
| **The later one, in its first launch** | Chosen. The id holds the creation time, so no message needs a field. |

Only the first host of `--join` creates a job, so both times come from a machine of one name. If its clock has gone back by more than the first job's age, the earlier job yields,
provided that it is in its first launch. The later one still does while its creating process runs. Neither deletes anything.

## Two jobs cannot be prevented

Two failure domains that hold the first hosts restart empty, with `--create`, while they are cut off from the rest. Their commands, disks and messages equal those of the job's first start,
which must create a job. So no rule can tell the two apart without a further input. These were considered:

| Input | Why not |
|---|---|
| Wait until every entry of `--join` answers | The two domains may hold every entry. A first start would also wait for a dead host. |
| Wait longer for an announcement | A partition has no bound. |
| The archive | Only some jobs have one. Their second job already fails, because the archive has another owner. With `--from-archive`, the earlier job's [heartbeat](archive-heartbeat.md) now prevents its creation, if the two domains reach the store. |
| `--create-deadline` | It works, and [now also ends a waiting host's consent](bugs/creation_after_deadline.md). Requiring it would break every documented first command. |

The earlier job loses nothing. The second fails once the partition ends, now also after a failover.
`test_two_replaced_racks_with_every_coordinator_create_no_job` stays an expected failure.

## Leads that were tried

A tester of the control plane had left these unrun. Those that could lose data or mix two jobs came first.

| Lead | Result |
|---|---|
| A first host keeps `--create` after it has joined as a standby | Reproduced in the simulator: it began to create a job on three empty nodes. Fixed; `test_first_host_that_has_joined_as_a_standby_creates_no_job`. |
| A standby of the first launch follows another job in a partition | Reproduced in the simulator. It could have led that job with its own command's options. It is now bound once it has seen a leader; `test_standby_of_the_first_launch_follows_no_other_job`. |
| Another job's quorum makes a node give up an unreadable `control` file | Reproduced in a unit test. Fixed; `test_only_the_quorum_of_its_own_job_replaces_an_unreadable_node`. |
| A leader that is no first host keeps the old `--join`; a resume announces it until its launch starts | Both reproduced in the simulator, and fixed with [the moved job](bugs/moved_job_takes_new_machines.md). |
| A live wipe deletes `created` and `launch.json` | [Fixed](bugs/wiped_machine_forgets_domain_and_logs.md). |

These were only read. Each would cost time or a wrong exit code, and no data:

- A machine without storage forgets moved coordinators when its command restarts.
- A new leader drops a cut-off launcher from `launch_ids`, which then exits 75 after a finish.
- `--accept-bare-majority` has no effect on a machine that runs no coordinator.
- A coordinator that answers but cannot lead holds off the successors.
- A DNS name that grows restarts the first host's coordinator.
