# Sets of holders

## Problem

Release 0.4.0 stored each object on ten neighbours of a ring that was sorted by host name. Neighbours often share a rack,
and a fleet of N machines had N sets of holders, or more with weights. A loss destroys the job if it hits any one set too
hard, so a [wide code](wide-codes.md) alone is not enough. The target: with 537 and 1,000 machines, a random 5% destroys a
retained object in at most 0.5% of the draws, and 32 neighbours never do.

## Options

`python -m journal.experiments.holder_sets` **simulates** a job's history with the leader's placement code. Machines join in
a random order. Each of 24 rounds stores a weighted checkpoint and an output segment of each rank, loses machines, repairs
their objects and adds replacements. Three rounds lose a random 5%, and three lose 32 neighbours. The job retains two
checkpoints, two pinned ones and all output. Every object is as wide as the code. Each row has 100,000 random draws, and
tries every run of 32 neighbours.

| Placement | Random 5% of 537 | Of 1,000 | 32 neighbours of 537 | Of 1,000 |
|---|---|---|---|---|
| 8+2, one ring | 97.5% | 99.97% | 99.6% | 99.8% |
| 16+4, groups | 7.7% | 15% | 0 | 0.4% |
| 32+8, one ring | 0.83% | 2.2% | 98.5% | 99.2% |
| 32+8, groups dealt anew after each change | 0.24% | 0.75% | 0 | 0 |
| **32+8, groups in the record**, three seeds | 0.08 to 0.10% | 0.23 to 0.24% | 0 | 0 |
| The same with no pin | 0.07% | 0.23% | 0 | 0 |
| The same with 20 pins | 0.11% | 0.23% | 0 | 0 |

## Decision

The record divides the nodes into disjoint groups as wide as the code, and a rank's number selects its group. The retained
objects still have 700 to 1,000 distinct sets, but most are subsets of a group, and a subset adds no risk.

- **The groups are in the record.** My first plan dealt the sorted hosts into groups, which needs no state. But one lost host
  shifts all later ones, and its repair moves only its own group's objects. Output then collects one division for each change.
- **A short group narrows its code,** down to 24+8, before it borrows nodes. After a loss of 5%, objects are about 30+8.
- **A rank's own machine is left out** of its upload, which makes that object one fragment narrower if the machine is in its
  group. Sending such ranks to the next group would load the groups unevenly. If at most `parity_count` + 8 nodes are up, the
  own machine still holds a fragment: five machines would otherwise store 2+2 and send half as much again.

## Weights

A [gated upload](gated-uploads.md) sends more to the machines that wait longer. That conflicts with groups: if an object takes
nearly all nodes of its group, they all receive the same bytes.

| Option | Why not, or its result |
|---|---|
| Weights over the whole fleet, as before | It is the row "one ring" above. 4 to 5% of the fragments exceed their machine's weight. |
| Only leave out the slowest fifth of each group | Paced uploads do this. For gated ones, earlier runs had found that leaving out a quarter is not enough. |
| A narrow code in a wide group, such as 12+8 | It sends a third more bytes. |
| **Sort each pair of groups by weight, and cut it into sets of 32** | Each set gets ranks by its weight. 11 to 12% of the fragments exceed their machine's weight, and the upload has 1.33 times the parts' bytes, not 1.25. |

These sets change with each checkpoint, so they are not bounded by construction: each retained checkpoint adds its own. But
nine losses among 32 nodes are about seven times less likely than among 40, and speeds persist, so 20 pins added at most
0.04 points. Output and repairs, which last longer, always use the groups.

## Costs and limits

- The leader computes the even and the weighted placements of 512 ranks in 0.08 s, not 0.03 s, and those of 16,384 ranks on
  2,048 machines in 0.5 s, not 0.18 s (measured once each). My first version cached by rank and took 8 s.
- Both placements take 3.4 kB of each directive, not 1 kB.
- A spare holds at most one fragment of each object of its group. So in a large fleet, spares no longer take much more than an
  even share of a paced upload. The effect of this and of the coarser weights on C is **not measured**.
- A repair avoids the machine that runs it, not the rank's. The tolerance is the same.
- Groups keep 32 neighbours apart only if there are enough of them: four for an even upload, and about nine for a gated one.
  A smaller fleet must name its racks with `--failure-domain`.
- The simulation has no redirected fragments, no named domains, and speeds that are independent of the host's name.

## Unnamed racks in a small fleet

`python -m journal.experiments.unnamed_racks` **simulates** the loss of each run of 32 neighbours after six rounds, with three seeds. The cells are the share of the runs that
destroy an object. The 31 runs at the end of the order are shorter, so about 85% means every full rack. The parity is 6 at 64 machines, and 8 in the others.

| Data fragments | Weights | Bytes for each byte | 64 | 128 | 160 | 200 | 250 | 300 | 350 |
|---|---|---|---|---|---|---|---|---|---|
| **32, or 24 at 64 machines** | **Yes** | 1.25 to 1.33 | 83-86% | 83-84% | 67-78% | 20-32% | 1-9% | 0 | 0-2% |
| The same | No | 1.25 | 80-84% | 81-84% | 63-74% | 2-12% | 0 | 0 | 0 |
| 24 | Yes | 1.33 or more | 83-86% | 69-76% | 4-13% | 1-4% | 0 | 0 | 0 |
| 24 | No | 1.33 | 80-84% | 55-64% | 3-9% | 0 | 0 | 0 | 0 |
| 16 | Yes | 1.5 or more | 81-83% | 3-19% | 0 | 0 | 0 | 0 | 0 |
| 16 | No | 1.5 | 81-86% | 1-4% | 0 | 0 | 0 | 0 | 0 |
| 8 | No | 2 | 64-67% | 0 | 0 | 0 | 0 | 0 | 0 |

I expected unweighted 24+8 to be enough at 128 machines: four groups that alternate exactly have eight of any 32 neighbours each. But one missing or late machine ends that
alternation, and a group of 31 borrows nodes. Only plain doubling of the bytes was safe there. At 64 machines the rack is half of the fleet, and takes the voters' majority whatever the code.

None was adopted at first. Each charges every checkpoint of every fleet of that size for a loss that `--failure-domain` prevents at no cost, and for a guess that racks have consecutive names.

No placement can remove the row. If the rack is any 32 machines, it can hold nine holders of an object, which defeats a parity of 8. If it is 32 neighbours, an object of w fragments has
on average 32w/N of them in a rack, so 32+8 needs N of at least 160 even with perfect spacing, and 24+8 needs 128. In general the bytes grow by N/(N-32), and at 64 machines or fewer, the rack takes the majority.
What remains possible is the range from 160 to 300, whose price is in the table.

### A width that follows the fleet

From 116 to 319 machines, a group now has an eighth of them and at least 24, unless the failure domains name racks (at most half as many domains as nodes). So there are eight groups from 192 machines on,
and growth dissolves none. The cells are **simulated** as above, with weights and four seeds.

| Machines | 128 | 144 | 160 | 180 | 200 | 225 | 250 | 275 | 300 |
|---|---|---|---|---|---|---|---|---|---|
| 32+8 | 81-84% | 83-89% | 67-78% | 66-78% | 18-32% | 3-9% | 0-9% | 0-3% | 0 |
| A seventh, not adopted | 16-22% | 0-6% | 0-1% | 0 | 0-4% | 0 | 0 | 0-4% | 0-1% |
| **An eighth** | 16-22% | 0-6% | 0-1% | 0-3% | 0 | 0 | 0 | 0 | 0 |
| Bytes for each byte of a gated upload, 1.33 before | 1.73 | 1.73 | 1.73 | 1.73 | 1.67 | 1.57 | 1.50 | 1.42 | 1.38 |

**Cost.** Up to 199 machines, a paced upload and its disk space grow by 20%, and a gated one by 30%. The effect on the lost time is not measured. `--failure-domain` avoids it.
`test_small_fleet_survives_a_rack_that_no_failure_domain_names` passes for 160, 200 and 250 machines, and is an expected failure for 128.

### Below 150 machines

`python -m journal.experiments.unnamed_rack_parity` **simulates** the two remaining options, a still narrower code and more parity, with weights and four seeds. The default parity is 6 below 128 machines, and 8 from there.

| Code | Stored bytes for each byte | 80 | 96 | 112 | 128 | 144 |
|---|---|---|---|---|---|---|
| 14 data fragments | 1.43 or 1.57 | 70-82% | 76-81% | 70-77% | 0-13% | 0-1% |
| 12 | 1.5 or 1.67 | 72-76% | 71-77% | 36-70% | 0-7% | 0-1% |
| 8 | 1.75 or 2 | 62-72% | 54-65% | 12-32% | 0-8% | 0-6% |
| 24+12 | 1.5 | 70-72% | 74-76% | 7-21% | 0-10% | 0 |
| 16+12 | 1.75 | 69-72% | 0-7% | 0 | 0 | 0 |
| 16+16 | 2 | 10-39% | 0 | 0 | 0 | 0 |

No narrower code removes the risk. More parity does from about 100 machines, so a fix is possible there. It was not adopted:

- Every such fleet would store 17% to 40% more and rewrite all its objects after an upgrade, for a loss of a quarter of its machines that `--failure-domain` covers at no cost.
- A parity above 8 is outside the range of `--parity-fragments`, and has run on no real fleet. The parity would also have to fall as a fleet grows past 160.
- It helps only if a rack's hosts have consecutive names.

Around 80 machines even twice the bytes fail, and at 64 or fewer no code helps, because the rack takes the voters' majority.
