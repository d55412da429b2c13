# Short commits

## Problem

The targets at 400 MB on two-core VMs are C = 0.3 s and an effective L of 15 s. Release 0.4.0 had 0.49 s and 33 s with 8+2, and
[32+8 made C worse](wide-codes.md#on-44-machines): it delayed the exchange by 0.85 s for each checkpoint, not 0.32 s.

At p = 1, 0.1 s of C costs as much as 13 s of L, so C came first. Every stream had its own credit, and up to 1 MiB in transit. With 40
streams that is 40 MB for each machine, or 0.2 s at the 200 MB/s that these VMs move. The guard closes the gate only 50 ms before the
exchange. In the logs of that run, single exchanges during an upload took 0.1 to 0.26 s instead of 0.04 s.

## Windows

| Question | Rejected, by reasoning | Chosen |
|---|---|---|
| How to shorten the queues | Chunks of 128 KiB: [small sends cost more](upload-pacing.md). A fixed few streams at a time: one closed gate stops them. | One window for all streams of a machine, at each end |
| Its size | A constant: a small one idles the link, and a large one is still queued at the exchange | 3 chunks, plus what drains before the guard |
| How a sender learns of an arrival | `SIOCOUTQ`: it has no event, and omits what the holder has not read | The credit acknowledges the chunk, also while the gate is closed |
| A holder's credits to busy senders | A request from the sender: a further message and round trip for each chunk | The credit stays valid, but leaves the window after 25 ms. A stream that delivers keeps its slot. |
| Parity | All parity streams advance together, so they need 8 credits at once and send 4 MiB | Separate streams, with up to 32 MiB encoded ahead |
