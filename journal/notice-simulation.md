# Simulating notices with bandwidth and deadlines

All figures here are simulated. The checks are in [the reference](../docs/internals/simulator.md#notices-and-bandwidth).

## Problem

Testers found 17 bugs of evacuations and repairs on real processes, although the simulator's seeds with notices passed. In those seeds a transfer took 20 ms,
the model of a launcher saw every coordinator at once and never gave up, and a notice came only while the ranks stepped or started.

## The model

| Choice | Rejected |
|---|---|
| A transfer advances in ticks of 0.2 s, at the rate that its busiest link leaves it. It reports progress and can be cancelled. | Dividing a link in proportion to the transfers' sizes is simpler, but a small output object would then take as long as the part beside it. |
| The launcher's own `Notice` decides each exit, from a poll and the real relay's status. | The old model of a launcher could show no bug of the launcher. Older scenarios still use it. |
| The deadline is checked at every moment after the notice should have sufficed. | Destroying the machines at 30 or 120 s found only evacuations that were too slow for those two values. |
| "No worse than a kill" is a rule for each commit: nothing that was readable without the leaving machines is replaced by something that is not. | Running each seed again with a kill doubles the time, and the two runs diverge at once. |
| Nine seeds in ten use the heartbeats of 500 ranks. | With a small job's, a seed took about 8 s of CPU time instead of 3.6. The slower polls also exposed two of the bugs below. |

Wrong guesses, each a false alarm: a resharding rank read whole parts, a leader's launcher exited before the others had heard of the end, an overloaded leader was expected to notice a loss
within the failure timeout, and the slack had no round trips for each round of rewrites.

## What it found

**In the leader of 0.5.0,** with the new launcher and the first version of the seeds: 10 of 14 seeds failed, all because `status` overstated the redundancy. With that check off, 14 of the first 122 failed:
5 commits onto signalled machines, 6 exits with needed data, 2 silent waits and 1 missed deadline. One of the 6 was later excused as a loss that the leader had yet to notice.
The launcher of 0.5.0 mixed its decisions with I/O, so its bug is shown only as the planted `ignored_relay_status`.

**In the new design,** before it was released:

| Bug | Seed at the time | Result |
|---|---|---|
| A served job's next leader gave the released machines their votes back. | 101,000,059 | Fixed |
| An evacuation ended at once if one of two remaining machines was silent for 6 s. | 101,002,006 | Fixed |
| Notices one after another left two machines with two of five votes. | 101,002,329 | Fixed |
| [A new leader knew no notice.](bugs/new_leader_misses_notices.md) | 101,002,283 | Fixed |
| [No coordinator led.](bugs/standby_defers_to_signalled_coordinator.md) | 101,011,434 | Fixed |
| Serving machines that had been released counted as remaining, so a later notice moved nothing. | 101,010,143 | [Open](bugs/ending_serving_machines_lowers_parity.md) if only two machines remain |

## The last sweep

| Source | New seeds | Violations |
|---|---|---|
| `fae71a5e`, all eight phases | 1,939 | 0 |
| `389f3a21`, which changes one rule for absent votes; only the wait for workers and serving | 86 | 0 |

The 1,939 seeds had 7,351 notices, 319 lost machines, 569 crashes, 294 partitions, 155 full disks and 302 overloaded leaders.
No violation does not mean no loss. The job was lost in 231 of them, in ways that the checks permit:

| Seeds | Why the job was lost |
|---|---|
| 187 | A notice of 30 or 120 s expired before the time that the check allows for its transfer. |
| 42 | A job that had ended kept only two machines. That is the open bug above, which the checks exempt. The commands said to keep their `--dir`. |
| 2 | A served job released machines within its redundancy, and another machine was lost that the leader had yet to notice (101,040,911 and 101,041,495). A served job moves nothing that it can lose, so such a notice gains nothing over a kill. |

Where the transfer needed 10 s or more, the job was safe after 0.75 times that estimate in the median, 2.1 times in the slowest 1%, and 3.8 times at worst, further faults included.
The estimate assumes the slowest link for every transfer.

The seeds have one failure domain for each machine, no deltas, and at most 15 machines. Disks and CPUs cost no time. A loss that the leader has yet to notice excuses an exit,
and so does a notice that arrives once the job's end is proposed.

## A second reading of the checker

A model that had not written the checker judged each time that `notice_deadline` had been widened. The sweeps that force two remaining machines, or a slow leader, patched `RandomReclaim._inject_faults`.

| Widening | Verdict |
|---|---|
| Three round trips to the leader for each object of an agent | **Removed.** Without it, 160 seeds with a slow leader and 600 ordinary ones met the deadline, and used at most 80% of it. An agent does wait for the leader between rewrites, so a fleet with many small objects may need more. These seeds do not. |
| 5 s, and later 15 s, if two machines remain | It hid no bug: the leader waits that long on purpose, so that SIGTERM to all machines costs no redundancy. The price is real, because a notice of under 15 s plus the transfer loses such a job. **Tightened:** it applies only to the notice, not again to each later fault, and is 5 s if a voter is lost. |
| The exemption of an ended job that keeps two machines | **It hid a bug,** which is [fixed](bugs/ending_serving_machines_lowers_parity.md). Only a notice to a single machine is still exempt. |
| The excuse of a loss that the leader had yet to notice, in `notice_exit` | **It hid a bug,** which is [fixed](bugs/served_job_releases_before_loss.md). Only a loss after the last notice is still excused. |

The same reader tried the three last changes of the drains, which nobody had tested. A sweep of 96 seeds with two remaining machines found no violation in them.

| Change | Result |
|---|---|
| `7c7dd0ca`: two machines get the data after 15 s | That equals a signalled command's own timeout, which ran during the wait once the job had an outcome. Commands now stay while the leader waits for notices. |
| `9552cec8`: no vote moves for 15 s if the others have all data | No fault found. By reading, it can release serving machines once everything is readable without them, before their votes have moved. They then say to keep their `--dir`. |
| `3259297f`: a serving command waits for the last notices | No fault found in it. Beside it, [a new leader shrank a served job](bugs/new_leader_shrinks_served_job.md). |

The stricter checker found one bug in the new rule (seed 101,300,319): a third notice withdrew the release of two machines, which still counted as gone. They now count if they report again.

With the stricter checker, `b7b1a44f` passed 2,000 new seeds from 101,400,000, in all eight phases. The slowest used 88% of its deadline. The job was lost in 252 of them, in ways that the checks permit:
2 were a single notice that left two machines of a served job. The others were not classified. The checks excuse a notice that is too short, one after the job's end, and a loss after the last notice.
`92d2a39a`, with the repairs of single fragments, passed 2,000 more from 101,500,000. 241 of them logged a loss to a short notice.

## Losses that stay

Each has an expected failure, in `test_last_machines_scenarios.py` unless another file is named.

| Loss | Why |
|---|---|
| More machines than the parity, at once | Too few fragments remain. |
| A notice that leaves one machine | Tried with `MIN_EVACUATION_DOMAINS = 1`: no object moved, because a code needs two domains. One machine is also no majority of three voters, and one voter would tolerate no old disk. |
| Notices after the commands have begun to exit | The receivers exit too. Keeping them would keep every finished job's machines for a notice that may never come. |
| The last two machines get SIGTERM over 15 s after the others | Until then the leader sees a reclaim, and [no choice of voters serves both](bugs/ending_serving_machines_lowers_parity.md). |
| Every copy of the catalog (`test_manifest_scenarios.py`) | The record has only its digest, and nothing else says which manifests are committed. A majority of all nodes had synced it, so this exceeds the parity. |
| Containers on two machines, or with a stepped clock (`test_container_scenarios.py`) | Merging the first [was tried, and lost more](bugs/two_containers_lose_data.md). The second reports what clones of a virtual machine report. |

## The time of a repair

[experiments/repair_times.py](experiments/repair_times.py) loses one or two of 12 machines silently, with and without the leader's, and with a set-up of 0 or 90 s.
One upload takes 14.4 s, so the aim of 20 s plus two uploads is 49 s. Once two ranks share a machine, their upload takes twice as long, which makes it 78 s.

| Seconds until the redundancy is full | Cases | 0.5.0: output | 0.5.0: newest state | Now: output | Now: newest state |
|---|---|---|---|---|---|
| Ranks share a machine afterwards | 12 | 21 to 331 | 111 to 331 | 20 to 23 | 47 to 72 |
| One spare takes the rank | 4 | 21 to 98 | 90 to 176 | 21 to 24 | 36 to 53 |
| Six spares | 8 | 21 to 173 | 85 to 173 | 21 to 23 | 36 to 52 |

Two cases miss the aim, by 3 and 4 s. Both lose the leader's machine, whose successor counts the absence from its own start. [Both meet it now.](fragment-repairs.md)

## The testers' leads

| Lead | Tried with | Result |
|---|---|---|
| A storage node dies in every read-back. | A scenario | Reproduced and [fixed](bugs/node_dying_in_read_back_blocks_commits.md) |
| A torn line swallows the next event. | A unit test | [Fixed](bugs/torn_line_swallows_next_event.md) |
| Narrow codes fill the disks for good. | Another tester, on real processes | Reproduced and [fixed](bugs/narrow_code_fills_disks.md) |
| SIGTERM to all machines, with a slow leader and a commit of over 15 s | A scenario with 6 machines | It commits now. The load of 500 launchers' polls was not tried. |
| A leader without a quorum sends no status. | Seeds whose leader pauses for 3 s of every 4 | The commands stay. |
| A restarting agent turns a notice into a stop. | A scenario | Not with the new design |
| Each generation cancels all rewrites. Signalled machines' failed rewrites end an evacuation. A reclaim pauses it for 15 s. | The seeds, and `test_repair_scenarios.py` | Not with the new design |
| A notice during a resumed launch's set-up | The seeds of resizes | The data moves. |
| The wait for the coordinators ends before a lingering leader. | Reading | Without a quorum it now lasts 6 s longer than the leader's. With one it still ends after 10 s, as when readers keep the others up. |
| The reserve of 32 MiB is not exact. | Reading | A failed write of the record is not acknowledged, so no commit is lost. Not changed. |
| An abandoned wider code stays on the disks. | Reading | It wastes space until its object is retired. Not changed. |
| `node` exits on a full disk. `_failed_machines` lasts for a generation. Moves ignore `--prestart`. | Not tried | They delay a job, and lose nothing. |
