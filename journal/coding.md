# Code width, layout and where storage runs

## Problem

Bytes on the wire dominate the cost of a checkpoint on small machines. How few can be sent, and who should receive
them?

## Layout

pyeclib copies its input and prefixes each output with an 80-byte header. The header depends only on the code and
the fragment number, so it is not stored. Data fragments are contiguous shares of the snapshot buffer: they are sent
and received without a copy, and only parity passes through the library. Measured for 400 MB with 8+2:

| Chunk | Encode | Rebuild one fragment |
|---|---|---|
| 8 KiB | 138 ms | 72 ms |
| 16 KiB | 96 ms | 43 ms |
| 32 KiB (chosen) | 80 ms | 27 ms |
| 64 KiB | 82 ms | 21 ms |

Calling the wheel's bundled ISA-L through ctypes would avoid three copies, but it depends on a private file name,
and encoding is under 3% of the 3 s of CPU that the transfer costs. Not built.

## Width and placement

Measured on 2-core VMs with 400 MB per worker and steps of about 2 s. Each row is one run of 2 to 4 checkpoints on
its own group of 12 machines, and groups differ by about 0.5 s at equal settings, so only large gaps count.

| Storage | Code | Sent per worker | Rate | L | C |
|---|---|---|---|---|---|
| Colocated | 3 copies (`--data-fragments 1`) | 800 MB | 80 MB/s | 15.8 s | 2.3 s |
| Colocated | 4+2 | 500 MB | 50 MB/s | 12.1 s | 1.3 s |
| Colocated | 8+2 | 450 MB | 40 MB/s | 12.6, 12.8 s | 1.1, 1.6 s |
| 4 dedicated nodes for 8 workers | 3+1 | 533 MB | 50 MB/s | 10.8 s | 0.4 s |

On 1-core VMs, with `stepmark bench-report` (5 to 7 checkpoints):

| Storage | Rate | L | C (95% interval) |
|---|---|---|---|
| Colocated, 12 workers | 40 MB/s | 16.6 s | 9.4 s (8.1 to 10.7) |
| Colocated, 12 workers | Unpaced | 11.4 s | 7.8 s (6.2 to 9.3) |
| 4 dedicated 1-core nodes for 8 workers | Unpaced | 9.3 s | 4.4 s (3.9 to 4.8) |

I expected sending and receiving to cost about the same, so that dedicated storage would halve C. It does on one
core. On two it cuts C to about a third, although the dedicated layout sends more. At 512 workers the average rank lost
1.05 s per checkpoint with colocated storage and 0.35 s with dedicated storage.

## Choice

8+2, with one parity fragment on the worker's own machine: 1.125 times the state on the wire. 16+2 would save
another 6% and double the peers. Colocated storage stays the default because it needs no further machines;
`--no-storage` and `--agents 0` give the dedicated layout, which loses about half as much time for 17% more
machines. That pays only if a storage machine is much cheaper than a worker.
