# The control record

## Problem

One register has to elect a leader, fence old generations and commit manifests, with up to 1,000 voters that may
come back on an empty or an old disk.

## Messages: requests or whole state

The first sketch had Prepare, Promise, Accept and Accepted messages, each with its own retry. It was dropped on
paper: a node's durable state (promised generation, accepted version) already says all four things. So a storage
node sends one report, as heartbeat and as answer, and the leader sends one directive. Agents work the same way.
The first run of the whole system worked after one codec fix, and the [simulator](simulation.md) later found seven
liveness bugs and no safety bug. The price is that each decision scans all reports, so `advance()` is batched.

A promise carries only a version. Returning the record with each promise would send 520 copies of about 200 kB to
a candidate; it fetches one instead.

## Old disks

The starting rule was that a node is unconfirmed until it accepts a write-back. Two things were wrong with it.

1. Only a new generation writes back, so every storage restart would roll the workers back. A node is now confirmed
   by any commit that began after its process was first seen.
2. That opened a race, found by reasoning before any code existed. X has B's promise. B returns on an old disk and
   the old leader confirms it with A and C. C then promises X, and X counts B's forgotten promise. The old leader
   commits on A and B, while X writes an older record to C under a higher ballot.

My first fix counted write-back acknowledgements only from the processes that had promised. It fails: X's write to
C need not commit to win a later election. The fix that holds is a second round, the probe, which shows that a
quorum held its promises at one instant. It costs one round trip and no fsync. With the probe removed, a scripted
scenario loses a commit, but 1,000 random seeds do not find it.

## A restart with two of five disks wiped

Three restarted nodes are below `n - majority + 2`, although every part is readable. Starting anyway loses a commit
if one of the three is an old image. Stopping needs an operator. I chose to stop, with `--accept-bare-majority` as
the override, because the other failure is silent. In 10,000 simulated runs on 3 to 7 nodes the override was needed
1,220 times, so this is a real cost for small clusters. With 7 or more nodes, two wiped disks do not need it.
[Witnesses and a shutdown mark](whole-restart.md) later removed the cases that evidence can decide.

## Sending the record

Simulated, bytes that the leader sends for one commit:

| Workers | Direct (`no_relay` in `experiments/ablations`) | Relayed through 16 nodes |
|---|---|---|
| 512 | 109 MB | 4.2 MB |
| 1,024 | 433 MB | 8.5 MB |
| 4,096 | 6,929 MB | 33 MB |

Storing only a digest on most voters would be cheaper still, but the first promise asks for the manifest on a
majority. Relaying is the default. On 520 real machines an election with its write-back took 0.6 to 0.9 s with
the leader beside a rank, and 0.2 s with the leader on a storage machine and 85 voters.

## Output

Options considered, none but the last built:

| Option | Why not |
|---|---|
| A chain of segments outside the record | Collection and repair need the list, and a node that was away cannot tell an aborted segment from a committed one. |
| The list inside each rank's part | Nobody can repair the output of a finished job. |
| All output inside the part | Every checkpoint uploads all output again. |
| The record lists every object; short tails are replaced and full segments merged | Chosen. Collection, repair and `verify` treat parts and output alike. The record stayed below 3.5 kB over 3,000 checkpoints of 2 ranks. |

## A finished job that is run again

I first made `finished` final. A rerun with a changed dataset would then exit 0 without a word. A rerun now restores
the last checkpoint, compares the fingerprints and runs the code after the loop, which also lets a job be extended.
