# Repairs on slow links, and 32 machines under faults

A tester, a model, ran these on four shared cores, with each machine in its own namespaces. The states were small and the steps slept, so they test the control plane. Each figure is **measured** once.

| Run | Result |
|---|---|
| A notice with equally slow links | Two pins were lost, and a restore was slower. [Fixed](bugs/slow_links_restart_finished_repair.md) |
| A notice with slow uplinks and one slower target | The checkpoint was lost. [Fixed](bugs/slow_uplink_wastes_targets.md) |
| A notice with 92 parts and a hung or slow holder | Up to 38 objects were lost. [Fixed](bugs/hung_holder_delays_every_repair.md) |
| A notice with three or four slow spares of eight | Drained in 7 s. Only one task met a slow spare. |
| A stop with 12 MB at 3 Mbit/s | It committed after 89 s, against 122 s for `bc3e87d5`. The link needs about 38 s. |
| Failovers, pauses and power losses during the evacuation of 300 objects, seeds 1 to 3 | All drained. `redundancy` 2 held against two more wiped disks. |
| 32 machines and 20 ranks under random faults for 350 s, seed 7102 | No violation in 13 faults and 160 restores |
| The same with 24 ranks, seed 7101 | It ended after three faults, because the checker expected a redundancy of 2 instead of 4. |
| 100 **simulated** reclaim seeds from 101,800,000 | All passed after each of the two changes. |

## Leads

- An object leaves a slow agent only once, so a second slow agent would keep it.
- A slow copy estimates its rebuild from one holder. A local one makes the rebuild look too cheap, and a slow one too expensive.
- On equally slow links, an awaited upload times out its streams and narrows its code several times.
- In several runs with a hung or slow holder, a signalled command had not exited after 30 s although `redundancy` was 2, also with `bc3e87d5`. Steps of 20 s [explain that](bugs/signalled_command_waits_for_long_steps.md).
- Fragments above 20 MB, and disks that hang below the file system, were not tried.
