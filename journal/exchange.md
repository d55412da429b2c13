# The exchange: schedule, sockets and Gloo

## Problem

512 ranks sum 1 MB of float32 every 2 s, over links with a 2 ms round trip and about 250 MB/s.
The sum must have the same bits on every rank and in every replay. A mismatched call must be an
error, and a new generation must be able to abort the group and rebuild it quickly.

## Design

- The lowest 2^k ranks form a hypercube, and each other rank r is folded into r - 2^k. Every
  element is summed over one tree: the folded rank, then distances 1, 2, 4 and so on.
- All collectives share those first k rounds, and each message names its call. Ranks that disagree
  meet in some round, and no rank gets a result. The same rounds carry the OR of `control`.
- Which NaN an addition returns depends on operand order and processor, so every NaN in a sum
  becomes the default quiet NaN. The padding of 80-bit floats is zeroed for the same reason.
- Payloads carry an XXH3 checksum, because a flipped bit would enter the state unnoticed.
- A rank that raises `UsageError` keeps its connections open. If it closed them, its peers would
  report a lost worker, and the rollback would race with the real error.
- A regroup takes 3 round trips, for all peers in parallel: TCP, authentication, hello.

## Schedule (projected)

The first h rounds halve the segment, the other k - h exchange it whole, and h more rounds gather
the halves. h does not change the sum. With one-way latency a, bandwidth B and payload S:

    floor = (k + h) * a + (2 * (1 - 2^-h) + (k - h) * 2^-h) * S / B

A world size that is no power of two adds 2 * (a + S / B), which is 10 ms here.
For 512 ranks, a = 1 ms, B = 250 MB/s and S = 1 MB:

| Schedule | Rounds | MB sent per rank | Peers | Floor |
|---|---|---|---|---|
| Ring (not built) | 1,022 | 2.00 | 2 | 1,030 ms |
| Doubling only, h = 0 | 9 | 9.00 | 9 | 45.0 ms |
| Halving to the end, h = 8 | 17 | 2.00 | 9 | 25.0 ms |
| **Chosen: h = 4, from S and k** | 13 | 2.19 | 9 | 21.8 ms |
| Radix 8 (not built) | 5 | 2.08 | 21 | 13.3 ms |
| Bandwidth alone | | 2.00 | | 8.0 ms |

Radix 8 would save 8 ms, or 0.4% of a step, but sends 35 messages instead of 13 and waits for
seven peers at once, which blurs the report of the stalled peer. It is the next thing to try.

## Against Gloo (measured)

`experiments/exchange_gloo.py --processes N --backends builtin,gloo,halving,doubling`, on loopback
and 8 cores of a shared AMD EPYC VM, with torch 2.13. Three alternating runs of 50 steps, every sum
checked. A step is the median over steps of the slowest rank. A regroup is the slowest rank's time
to connect and finish one 4-byte sum. The 16-process rows oversubscribe the cores twofold.

| Processes | Backend | Step, ms | Worst step, ms | CPU per rank and step, ms | Regroup, ms |
|---|---|---|---|---|---|
| 8 | built-in | 2.30, 2.17, 2.20 | 5.3 | 1.7-1.8 | 7.0, 5.7, 6.9 |
| 8 | Gloo | 5.59, 6.26, 6.15 | 16.6 | 3.8-4.2 | 16.9, 14.7, 15.5 |
| 8 | halving to the end | 2.24, 2.53, 2.09 | 9.1 | 1.7-1.8 | 5.8, 6.0, 6.8 |
| 8 | doubling only | 2.61, 2.80, 3.10 | 5.8 | 2.1-2.3 | 6.0, 9.9, 6.0 |
| 16 | built-in | 5.74, 5.88, 6.34 | 18.4 | 2.2-2.4 | 23.0, 17.2, 17.4 |
| 16 | Gloo | 21.5, 22.9, 24.1 | 32.9 | 7.3-7.6 | 39.7, 41.3, 38.9 |
| 16 | halving to the end | 5.91, 6.11, 6.03 | 12.1 | 2.3 | 19.8, 16.0, 15.7 |
| 16 | doubling only | 7.71, 7.84, 8.44 | 15.3 | 3.0-3.3 | 17.3, 15.7, 21.1 |

Loopback has no latency, so the chosen h and halving to the end do not differ here. Their 3 ms gap
at 512 ranks is only a projection. The script takes `--rank`, `--hosts`, `--port` and `--bind` for
one process per machine. On 16 two-core VMs, in three alternating runs, a 1 MB sum took 45 to 48 ms against
Gloo's 96 to 126 ms, and a regroup 23 to 33 ms against 220 to 287 ms.

## Socket options after 2 s of idling (simulated network)

The guess was that slow start after idle and small buffers would cost several round trips in every
step. `experiments/exchange_tcp.py` runs 4 ranks on the kernel's TCP through a TUN device that adds
the delay and the bandwidth limit, without loss. Ranges are over three runs of 20 steps, in ms.

| MTU | Options | First step | Later steps, median | Later steps, mean |
|---|---|---|---|---|
| 60,000 | BBR, autotuned buffers | 31-40 | 12.5-14.1 | 13.1-16.0 |
| 60,000 | BBR, 4 MiB `SO_RCVBUF` and `SO_SNDBUF` | 20-28 | 12.6-13.4 | 13.6-13.8 |
| 60,000 | BBR, buffer grown with `SO_RCVLOWAT` | 19-29 | 12.2-13.4 | 13.2-14.5 |
| 60,000 | CUBIC, autotuned buffers | 26-31 | 12.9-13.3 | 14.0-14.3 |
| 9,000 | BBR, autotuned buffers | 27-37 | 23.1-25.0 | 28.6-32.4 |
| 9,000 | CUBIC, autotuned buffers | 33-36 | 29.4-30.3 | 30.1-31.8 |
| 9,000 | CUBIC, `tcp_slow_start_after_idle=0` | 32-36 | 23.6-25.1 | 24.1-26.1 |

The floor for 4 ranks is 9 ms. The simulator is one Python process, which probably limits the
9,000-byte rows, so compare those only with each other.

- The guess was wrong for an MTU of 60,000: the initial window of ten segments already holds the
  largest message, 500 kB.
- Larger buffers gain about 10 ms once per generation, and nothing afterwards. `SO_RCVBUF` also
  turns autotuning off and is capped by `net.core.rmem_max`, which is 208 KiB on many hosts.
- At an MTU of 9,000, slow start after idle costs CUBIC about 6 ms a step. BBR avoids it, but has
  steps of 55-70 ms that cancel the gain in the mean.

So the exchange sets no socket option of its own. On hosts with CUBIC and a small MTU,
`sysctl net.ipv4.tcp_slow_start_after_idle=0` is the one setting that helps.

## Failures and limits

- The first abort signal closed one end of a socket pair. That wakes nobody while a forked child,
  such as a data loader process, holds a copy of the descriptor. It now writes a byte.
- 512 and 515 ranks, as threads of one process, matched the reference tree bit for bit on 1 MB.
- `broadcast` follows a binomial tree without pipelining, so it takes k * (a + S / B). That suits
  seeds and configuration, and is slow for a whole model.
- The payload limit is 2 GiB for one value, and for the values of all ranks together in
  `all_gather`.
