# Storing common content once

Every rank of a DDP job stored its own copy of the model and the optimizer: 5.0 times one state for 3 ranks on
5 storage nodes, and 640 times for 512 ranks. The target was 1.7 times, with no cost to distinct states.

## Design

| Question | Choice | Rejected, without building it |
|---|---|---|
| Who compares? | A seal has a 256-byte MinHash sample of its block digests. Only ranks whose samples overlap send their unit ids, 35 KB for 400 MB. | All digests in every report: 12 MB per checkpoint for 512 distinct states. Reusing the last plan: wrong whenever ranks diverge. |
| What is compared? | Blocks by content, at any index; 4 KiB pages in the first block and the last three. From 512 MiB on, content-defined runs of blocks keep the list below about 2,048. | Only whole blocks: the header's block and the last one, in three copies on 512 ranks, add about 1.4 states. |
| Arrays whose size depends on the rank | A snapshot groups arrays by size, and large groups start at a fixed offset in a block. At most 32 groups are padded. | A rolling hash, which is a second pass over every byte. |
| How many objects? | Up to 64 shares of at least 4 MiB, from evenly spaced ranks. Each reader starts at a share that its digest selects. | One object: all ranks would read from 8 nodes. One per rank: 1,500 reads of 260 KB for each restore. |
| Deltas | Each share has its own base and delta. An unchanged share is not uploaded. | |

Before the commit, each rank derives the digests of all shares from its own seal. A wrong plan therefore aborts the
attempt, and is not first found by a restore.

## What went wrong first

The guess was that a rank's remainder is negligible. It is stored in three copies by every rank.

| 400 MB GPT-2 state, 512 ranks (calculated) | Remainder (KB) | Stored, in states |
|---|---|---|
| First version | 191 | 1.98 |
| With a compressed remainder, of which the structure was the compressible part | 110 | 1.67 |
| With single small arrays last, so that they shift no biases | 38 | 1.40 |

The last version gives 1.25 for 8 ranks and 1.27 for 64. These figures use real snapshots and the real planner, but
no upload: `python -m journal.experiments.shared_content plan`.

## Measurements

`python -m journal.experiments.shared_content run KIND RANKS STORAGE_NODES ROUNDS` alternates both settings.
The 32-core machine had a load average of about 130 to 160, so the times show only large differences.
Each cell has the figure with, and then without, deduplication.

| State | Ranks, nodes | Runs | Stored, in states | L (s) | Cold restart (s) |
|---|---|---|---|---|---|
| Equal, 100 MB (first version) | 8, 10 | 3 | 1.25; 10.0 | 2.0-3.0; 3.5-7.6 | 4.7-7.9; 4.1-7.7 |
| Distinct, 100 MB | 8, 10 | 3 | 10.0; 10.0 | 3.0-4.7; 3.8-4.0 | 3.8-6.3; 2.6-6.7 |
| distilgpt2 with AdamW, 1,311 MB | 3, 5 | 2 | 1.67; 5.0 | 13; 20-29 | 23-27; 11-24 |
| GPT-2, 21 MB | 3, 5 | 2 | 1.68; 5.0 | 0.2-3.1; 0.3-1.2 | 6-40; 7-27 |
| 40 KB tensors, 17 MB | 3, 5 | 2 | 1.68; 5.0 | 0.6-1.4; 0.9-1.7 | 8-13; 11-31 |

Where there are two runs, the first is of an earlier version. For distilgpt2, `torch.distributed.checkpoint` writes
1,138 MB and Stepmark 2,185 MB, or 1.92 times as much (5.76 before): a factor of 1.67 is parity, and 1.15 is
mostly the gradients, which this job still holds at the boundary.

| CPU time for 512 ranks of 400 MB | Distinct | Equal |
|---|---|---|
| Each agent | 1 ms | 10 ms |
| The leader's comparison | 3-6 ms | 0.4-0.8 s |

## Limits

- An upload of 1 MiB or more starts only after every rank has sealed and the leader has answered, for distinct
  states too.
- Each rank adds about 115 KB, so at 512 ranks a state below about 130 MB exceeds 1.7 times its size.
- A restore hashes shared bytes twice: as an object, and in the reassembled part.
- Small rank-specific arrays among common arrays of the same size, such as batch-norm statistics among biases,
  keep their blocks from being shared.
- A restore on hundreds of machines has not been measured. Each rank then opens up to 512 connections.
