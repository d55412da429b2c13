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
agent sees room that both will need. This is tested only in the simulator.
