# Hung disks, long outages, reused hosts and 34 machines

A tester, a model, ran these on real processes and five shared cores, with each machine in its own namespaces. A hung disk was a FUSE mount whose server was stopped.
The states were small and the steps slept, so they test the control plane. Each run was made once.

| Test | Result |
|---|---|
| The audit, seeds 404000 to 404010 | All 11 passed. |
| 33 and 34 machines with 11 ranks under random faults for about 9 minutes each, seeds 404200 and 404201 | No violation in 56 faults and 440 restores |
| One or two of six disks hung, with a kill, a notice, a stop or the last archive copy, 9 runs | The job went on or ended. A command on a hung disk exited only once the disk answered. |
| The same with a file dataset | [A recovery took 5 minutes.](bugs/hung_index_cache_blocks_recovery.md) |
| After that fix: 9 and 12 machines under random faults, seeds 404202 and 404203 | No violation in 26 faults and 65 restores |
| About 6 minutes with all disks hung, with no machine having an address, or with three of five resetting every connection | The job ran again within 2 s. |
| One or two hosts of a running job started another job, with another token, another job name or neither, 4 runs | Both jobs kept their own output, through a failover and a restart of the first. |
| Three of seven machines started empty, and their disks returned later | A stopped job failed, and then resumed intact. A job that had replaced those voters asked for `--accept-bare-majority`. |
| Notices to 3 or 4 of 8 or 9 machines with links of 2 to 1,000 Mbit/s, seeds 404100 to 404107 | No command left while the job needed its data. In 404107, with links of 4 Mbit/s, no repair ended within 100 s, and 6 objects needed the signalled disks. |
| 100 **simulated** seeds from 404000 | 404045 failed, with and without that fix. See the first lead. |

The wait for a displaced disk was only read.

## Leads

- The simulator's `can_lose_fragments` uses an object's first holders, because a replacement does not update `checker.stored`. In seed 404045 it counted a former holder's file, and allowed the wipe of three holders of a 2+2 code before any repair. Another tester has [confirmed that](small-fixes-test.md#seed-404045).
- A rank with an uplink of 2 Mbit/s aborted a checkpoint during a notice, and named its fast targets as `timed out`. In seed 404107, reads from slow holders timed out too.
- With all disks hung, an abort said `fewer than 3 storage nodes accept fragments:` and named none.
- Not tried: racks at 32 machines, disks that hang below the file system, and more than 34 machines.
