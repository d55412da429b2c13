# When a signalled command exits

## Problem

The launcher decided this in two loops, one for a running job and one for a served job, from whatever reply its last poll had.
Neither ran in the simulator, whose model of a launcher saw every coordinator at once and never gave up. Testers found that both loops
left with data that the job needed: [a slow leader](bugs/slow_leader_ends_notice.md) looked like none, and
[a serving command](bugs/served_command_leaves_silently.md) left at the first poll without a quorum, and said nothing.

## Decision

`launch/notice.py` makes the decision without I/O, and the simulator runs it. A command leaves when the leader releases it, or after
three failure timeouts in which nothing advanced. Its last line says what the job still needs.

| Option | Result |
|---|---|
| Wait longer for the leader's reply to a poll | It moves the limit from 1 s to another constant, and delays every poll during a failover. |
| Take the relay's status whenever the poll has no newer one from a leader | Chosen. The leader pushes it, so it needs no round trip and no new connection. |
| A byte counter in the status, of which the launcher watches the changes | Built and removed. A rewrite that fails late and repeats for ever also moves bytes, so the leader must judge the progress anyway. `is_evacuating` carries that verdict. |
| Never give up, because SIGKILL follows | A manual `kill` has no SIGKILL, and the command would never name its `--dir`. |

A serving command that finds no quorum now waits for one, for three failure timeouts since it last saw one. SIGTERM to all serving machines
would pay that whenever the leader exited first, so a coordinator's machine stays for 2 s after it has released several launchers.

A command of a finished job exits 75 if a leader could not move its data. It exits 0, and names its `--dir`, if only its vote is needed, if the job has
no quorum, or if the signal came after the job's end. Those also happen when an operator ends the serving on one machine after another,
and a scheduler would answer 75 by starting the finished job again.
