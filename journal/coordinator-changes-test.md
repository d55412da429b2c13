# A test of the coordinator's fixes since bc3e87d5

A model that had not written them read them, and ran these on real processes unless a row says otherwise.

| Test | Result |
|---|---|
| 55 seeds of notices and losses on 6 to 9 machines of a served or stopping job. The disks that no command named were deleted, and the rest had to restart with the right output. | One seed showed [a bug](bugs/exit_order_shrinks_voters.md), twice, and passes now. |
| 100 simulated reclaims from seed 101,001,000, after that fix | Passed |
| Runs of 0.5.0 and bc3e87d5, resumed with `--archive` | The same output. In the other direction, bc3e87d5 gave [a wrong result](bugs/earlier_commit_resumes_newer_run.md). |
| Five crashes of all machines with `--archive`, the first under bc3e87d5, with stops and a failover | The archive followed. The first copy after a crash took up to 19 s. |
| Three rollbacks that discard no archived step, and an import after each | Accepted, and the next copy deleted the notes. |
| Packing and snapshots on the disk, in four settings | One exceeded its limit, by [a bug](bugs/setup_estimate_omits_children.md). The cgroup files were mocks that followed the real use, so no kernel enforced a limit. |
| Simulated: 128 machines shrink to 114, grow to 118 and shrink to 110, with a pin in the code 16+8 or 32+8 | The redundancy returned to 8 each time. An explicit code [was narrowed](bugs/narrow_groups_override_data_fragments.md). |

The waits at milestones and their disk limit, repeated requests, clock steps, former names, accepted lost output and the wait for a displaced disk were only read, and [run later](remaining-changes-test.md).

## Leads

- By reading: the delay of the first archive copy after a crash is four failure timeouts, so minutes with a long one. It also delays a stop.
