# Which nodes vote

## Problem

Every storage node voted, and every absent one lost its vote. So two large racks could hold a majority, a pause turned five voters
into four, and `redundancy` counted only fragments. The files in bugs/ have each case.

## Options

| Option | Verdict |
|---|---|
| Votes weighted by domain | They void the argument about old disks in whole-restart.md. |
| Never fewer than five voters | Two machines that are gone for good would leave a bare majority, which survives no restart of a process. |
| Stop the job at the second SIGTERM | Five machines with two spares would stop for two preemptions. |
| Rank candidate sets by what they survive now, and after absent voters return | Chosen. docs/internals/protocol.md has the order. |

My first order put what a set survives after a return above the margin of single nodes. A tester showed that a lost rack then kept its
votes for good (bugs/restart_hangs_after_rack_loss.md). One cost remains: bugs/restart_needs_specific_voters.md.

## Simulated results

`python -m tests.simulation.sweep --first-seed 43000000 --seeds 2000` draws uneven domains, a disk from a copy of the job, and the
loss of as many domains as the status reports, on top of all ordinary faults.

All 2,000 seeds pass, with 55,877 checkpoints, 493 copied disks and 3,768 losses of one or two domains. In 265 of them the simulated
operator had to pass `--accept-bare-majority`; the same seeds were not run on the old code. Seeds 0 to 1,499 passed too, shortly before
the last change to the simulator's drains.

Earlier sweeps of these seeds found four mistakes in the check for copied disks, each of which now has a test:

| Seed | Mistake |
|---|---|
| 43,000,926 | A leader that reached only the copy's disk overwrote it. |
| 43,001,015 | Lagging witnesses made every storage node look ahead. |
| 43,001,995 | New disks, which have no history, counted as the most common one. |
| 43,000,836 | A copy that was older than the six leaders in a report looked like an old image. |
