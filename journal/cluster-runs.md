# Runs on many machines for 0.5.0

Most work runs on one 32-core machine, with nodes as processes. These questions need more, because one machine has neither
a real network nor a disk and cores for each node. Core-hours include the start-up.

| Question | Why one machine cannot answer it | Smallest cluster | Planned core-hours |
|---|---|---|---|
| What does 32+8 cost against 8+2 in C, L, restore time and repair time, and do holder groups cost anything? | Loopback has no cost for each connection and byte, and 40 holders share one disk. | 44 two-core machines: 32+8 needs 41, and 3 are spares | 65 |
| Does a job with 400 MB states and no spares survive the loss of 5% of its machines at once? | The states and their copies need 200 GB. | 128 two-core machines, the fewest with 8 parity fragments | 50 |
| Do send and receive windows win back what wide codes add to C, and with which schedule? | As for the codes; the slowest of many machines sets the step time. | 68 two-core machines, the fewest with two groups of holders and spares | 40, taken from the next row |
| What are C, to ±0.15 s, and the parts of the preemptible fleet's lost time? | The slowest of many machines sets the step time. | 68 two-core machines | 150 |
| With uploads whose duration the lost-time model chooses, what does the preemptible fleet lose? What do the PyTorch peer, DDP, FSDP2 and a job on ten machines lose? | As for C. The peer must run on the same machines as Stepmark. | Two groups of 68 two-core machines and one of 10, side by side for 35 minutes | 180 |
| Does the control plane meet its targets with about 8,000 real ranks? | An emulator shares its cores with the leader, and stores no fragment. | About 1,000 one-core machines, after a rehearsal on a few | 300 |
| Does the main job reach its target of lost time with default settings? This run has the first claim. | 512 ranks of 400 MB | 537 two-core machines | 420 |
| C was several times that of 0.3.0's run on other machines. Is that the hosts' load, or a regression? | Only the same machines can tell them apart, and the cost arises in the network. | Two groups of 68 two-core machines, which run 0.4.0 and 0.5.0 in opposite orders | 85 |

| Run | Core-hours | Results |
|---|---|---|
| The codes, on 44 machines | 101, of which 22 were idle between two runs | [wide-codes.md](wide-codes.md#on-44-machines) |
| The loss of 7 of 128 machines, and then 960 ranks on the others | 41 | [packed-ranks.md](packed-ranks.md#measurements), [leader-scaling.md](leader-scaling.md) |
| Upload windows, on 68 machines, and a first attempt at the preemptible fleet | 72, of which 23 were idle | [short-commits.md](short-commits.md#on-68-machines) |
| The preemptible fleet's parts, on 68 machines | 65, of which 16 went to an attempt that was ended | [preemptible-fleet.md](preemptible-fleet.md) |
| The control plane, on 500 machines because 1,000 were not available | 131 | [large-fleet.md](large-fleet.md) |
| The preemptible fleet again, the peer, and ten machines, on 146 | 262, of which about 25 were idle groups | [preemptible-fleet.md](preemptible-fleet.md#the-second-run), [comparison-64.md](comparison-64.md#on-contended-hosts-for-050) |
| The main job with 480 ranks, because 537 machines were not available | 450 | [earlier-measurements.md](earlier-measurements.md#release-050-with-480-workers) |
| 0.5.0 against 0.4.0, on 136 machines | 79 | [comparison-64.md](comparison-64.md#050-against-040) |

## After 0.5.0

| Question | Why one machine cannot answer it | Smallest cluster | Planned core-hours |
|---|---|---|---|
| Do the scripts work? | They use the machines' names and counters. | 7 two-core machines | 3 |
| What does each change to commits, recoveries, repairs and the choice of upload mode gain against 0.5.0 on the same machines? What does it cost with uneven states of gigabytes on ten? | The tails come from stolen CPU time and from bytes on the wire. | 68 and 11 two-core machines | 120 |
| Where does the main job's time go now, and does it survive the faults at its limits? | The last of 512 machines sets each phase. | 538 two-core machines, or the most available | 390 |
| Do the helpers' wake-ups add to a starved VM's stolen time? Does replacing slow holders pay? | This machine's host steals nothing. | 48 two-core machines | 25 |

| Run | Core-hours | Results |
|---|---|---|
| The rehearsal | 1 | The scripts worked. |
| 48 machines | 15 | [step-tail.md](step-tail.md), [commit-tail.md](commit-tail.md#on-48-machines) |
| 146 machines, whose runs took half as long again as planned | 168 | [tails-comparison.md](tails-comparison.md) |
| 500 machines, with about 35 for an unplanned profile of the leader and its transfer | 444 | [time-profile-after-tails.md](time-profile-after-tails.md) |
