# A test of the fixes that earlier testers had only read

A model that had not written them ran each case once on real processes, on a loaded machine.

| Test | Result |
|---|---|
| 50 milestones on five machines: one shared tmpfs, two large disks, and three large disks of which one is lost | All finished. They skipped 22 to 32 milestones, and no disk exceeded 77%. |
| Milestones over a link of 40 Mbit/s, one snapshot buffer on two of four machines, and the loss of the leader's machine | No link failure, both milestones, and the right output |
| Three `checkpoint` commands at once, during the loss of a rank's machine and then of the leader's | One commit each time |
| All wall clocks step a day ahead in the set-up and two days back later, with timers, an archive and a failover | The right result, and 46 s of active time |
| A late import, whose library has another version on two of five machines, and a loss | Both were named and got no rank. The result was right. |
| `--accept-lost-output` with `--archive`, while the last holder of lost output stays away | The job was archived, and exited 0. |
| `stop`, one notice and notices to all during the wait for a displaced disk | [Fixed](bugs/displaced_disk_wait_ignores_stop.md) |
| SIGTERM to a reader | [Fixed](bugs/terminated_reader_delays_exit.md) |
| The loss of a serving machine, and its replacement without a target | [A limit](bugs/served_job_keeps_lost_vote.md). Only a machine with the lost one's name joined. |
| Eleven reductions over the batches | Two gave [a wrong result](bugs/collected_range.md), and one of those is fixed. |

The fix of the [exits after a stop](bugs/exit_order_shrinks_voters.md) and the record's `former_names` were read, without a finding.

## Leads

- `named_files.py` and `spare_copies.py` compare a file's time with the process's start, without the clock's history. After a step back, a file that the job has written counts as older.
- A `checkpoint` command whose leader is lost can be fulfilled at an earlier step than the job had reached when it began: 38 instead of 80.
- No network file system was mounted, and no file's timestamp followed the clock steps.
