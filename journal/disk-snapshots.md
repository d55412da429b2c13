# Snapshots on the disk

## The problem

A machine held four copies of the state: the worker's, the last committed part, the newest local snapshot, and the buffer for the next one.
A state of 2.5 GB took 10.2 GB, and 12.6 GB during a recovery, so an 8 GiB machine ran less than 2 GB. Two buffers save one copy, but every
rank then downloads its part after a loss. The floor is two copies, because the steps go on while a snapshot is uploaded.

## The design

When memory is short, one buffer is *resident*. Before the agent offers it for the next snapshot, it copies the content to one of two unlinked
files, if that content is the last committed part or the newest that all ranks hold. The other buffers' pages are freed with `MADV_REMOVE`.

| Decision | Reason |
|---|---|
| The offered buffer keeps its content until the next snapshot is reported. | Most failures then need no read of the disk, and local snapshots still work on a full disk or on tmpfs. The content may be torn, so it is digested after its writer has exited. |
| A save starts only when a permit waits, and ends when the ranks wait. | A stop, a notice, a milestone and the final checkpoint never wait for the disk. |
| A load passes through two private chunks. | A direct read that a hung disk completes late would otherwise overwrite a buffer after its verification. |
| No buffer is released before the worker's first step. | The worker may still be restoring from it, and would read zeros without an error. The simulator has this as a planted bug. |
| Parity beyond a quarter of the part is received in a spool. | A 3 + 2 code needs two thirds of a copy after two losses. |
| The worker prefaults only one buffer until the agent knows the part's size. | It used to allocate two at once, which is the shortage itself. |
| The ranks of one launcher multiply their growth by their number, once for each new size. | They learn their sizes together, and would each count the same room. |
| The files are emptied when the disk has room for less than two parts of each rank. | A fragment matters more than a copy. |

Deltas need only the block digests of their bases, so they are unchanged.

## Packing

A machine takes a second rank at the full peaks if any machine has that room. Otherwise the leader subtracts all buffers but 1.25 from each
peak, asks that machine's agents to release theirs, and assigns the ranks once they report that they have. Two ranks of 1.3 GB then fit on 8 GiB
(projected: 6.5 GB instead of 11). Leaving the decision to the agents is not safe: during a recovery the workers are dead, so each
agent sees room that both will need. The simulator tests this.

## Measurements

`experiments/disk_snapshots.py`: ten `node` commands on 3 cores of a host with a load of 10 to 80, and an 8 + 2 code. The limit is emulated through
`/proc/meminfo`, and no run had a real cgroup. The peak is the machine's anonymous memory plus its memory files, without the page cache. Both modes
ran the same code in alternation, and every step's sum was checked. Times are from the fault to the end of the next step. Each cell has all runs, or their range.

| Measured | 400 MB, memory | 400 MB, disk | 2.5 GB, memory | 2.5 GB, disk |
|---|---|---|---|---|
| Peak in steps and the trial restore, MB | 1,766 | 966 | 10,174 | 5,172 |
| Peak after a killed worker, MB | 2,121 | 966 | 12,641 | 5,173 |
| Peak in a download and a repair, without two machines, MB | | 963 | | 5,165 |
| Mean step, ms | 89, 89, 98 | 90, 89, 91 | 546, 463, 541 | 554, 563, 551 |
| Pause, ms | 36, 34, 31 | 37, 35, 26 | 126, 146, 118 | 122, 176, 132 |
| A killed worker, s | 1.5, 1.0, 1.1 | 3.0, 1.4, 1.1 | 10.0, 14.6, 5.6 | 4.7, 5.3, 5.2 |
| The other machine's memory is lost, s | 3.3, 3.4, 3.3 | 4.6, 3.3, 3.4 | 9.9, 7.4, 7.5 | 7.6, 7.7, 7.3 |
| The agent's disk writes in one checkpoint interval, GB | 0 | 1.2 to 1.3 | 0 | 8.9 to 9.2 |

The differences in time are within this host's noise. Each snapshot is written once. In one run of `pack`, a machine with a limit of 2.7 GB
held one rank of 400 MB in 1,763 MB, and then two in 1,891 MB.

The first version peaked at 1,313 MB after a kill at 400 MB. The agent touched memory for the next worker while that worker already allocated its state.

`experiments/snapshot_files.py`, with 400 MB, in four rounds beside other work:

| Measured | Wall time, ms | CPU time, ms |
|---|---|---|
| Direct save | 1,976 to 2,790 | 51 to 61 |
| Direct load | 1,745 to 2,949 | 141 to 151 |
| Buffered save with a sync | 315 to 775 | 91 to 150 |
| Copy into the buffer; into a mapped file | 47 to 52; 57 to 70 | The same |
| Release a buffer; allocate it again | 74 to 109; 232 to 272 | The same |

Direct I/O took half the CPU time and no page cache, but was four to eight times as slow here. The cause was not found: it may be the busy disk, or
one request at a time from a thread with a low priority. A mapped file as the buffer was rejected because a hung disk would block the worker, and a
failed one would kill it. Reusing one resident buffer avoids the last row in each snapshot.
