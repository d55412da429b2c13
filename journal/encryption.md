# Encryption by default

With default options, `stepmark node` sent state, output and arguments in clear. TLS needed certificates.
Encryption is on the critical path: each machine sends and receives 500 MB for each checkpoint, and a
start opens thousands of connections.

**Choice:** the Noise protocol `XXpsk3` on the primitives of `cryptography`, keyed by the job token.

## Options

The first plan was TLS 1.3 with a certificate derived from the token. It would cost what the `tls` row does.
Measured with `experiments/encryption_cost.py` on the loopback of six idle 2-core AMD EPYC VMs with VAES, Python
3.11.7 and OpenSSL 3.0. Each cell is the range over the machines of the median of 5 alternating runs, in ms.

| Transport | CPU to send 400 MB | To receive | CPU per handshake and end | `all_reduce`, 4 B | 1 MB | 25 MB |
|---|---|---|---|---|---|---|
| Plain | 85-137 | 41-76 | 0.14-0.47 | 0.17-0.39 | 1.5-3.4 | 59-96 |
| Noise, 64 KiB records, 8 for each system call (chosen) | 139-197 | 109-159 | 0.5-1.2 | 0.24-0.48 | 2.6-5.3 | 73-154 |
| `ssl` sockets (`tls`) | 360-509 | 369-481 | 4.4-8.3 | 0.21-0.40 | 5.3-9.9 | 139-274 |
| `ssl` behind memory BIOs, 512 KiB for each system call | 317-439 | 194-432 | | | | |

The `all_reduce` has 4 ranks on 2 cores. On a loaded 32-core machine, TLS through pyOpenSSL took 375 and 389 ms,
against 275 and 209 for Noise, 524 and 522 for `ssl`, and 193 and 102 without encryption.

The roofline is plain TCP plus AES-256-GCM alone, which took 27 to 45 ms. Noise adds 35 to 83 ms at each end, so
both ends together are 1.1 to 1.5 times the roofline. TLS is 3.3 to 4.1 times.

- I expected system calls to be most of the cost of TLS. Batching them gained only about 15%. The rest is
  probably 16 KiB records, copies and an OpenSSL older than the one in `cryptography` (not profiled).
- Kernel TLS was not tried: this kernel lacks it, and a default cannot depend on it.
- TLS is up to 0.1 ms faster for tiny messages, because its record layer is in C.
- A derived certificate would also give everyone who connects a value to test guessed tokens on, and `ssl`
  loads keys only from files.

The price is our own code for the handshake and the framing. A test compares its messages with those of the
`noiseprotocol` package. Nobody outside the project has reviewed it.

## Weak tokens

| Pattern | Who can test guesses offline |
|---|---|
| `NNpsk2` | Anyone who connects |
| `NNpsk0` | Anyone who records a connection or accepts one |
| `XXpsk3` (chosen; one more round trip) | Only someone who accepts a client's connection |

Only a password-authenticated key exchange closes the last case, and [was added later](bugs/weak_token_guessed_offline.md). Release 0.2.0 accepted `passwordpassword`, and
a guess cost 15 ms of scrypt, because every process derived the key. With `--trusted-network` it cost one HMAC.

| Option | Result |
|---|---|
| Derive once when the token file is read, and pass the result to the child processes | Chosen: N = 2^17 costs a guess 0.5 s, in every mode, and a restarted worker nothing |
| No stretching of a token in a generated form | Chosen: otherwise every `status` would take 0.5 s and 128 MiB more |
| `node` refuses a token for which zxcvbn estimates fewer than 1e11 guesses | Chosen: the weakest of 5,000 random tokens of 16 hexadecimal digits had 4e12. Under 1% of those with 16 decimal digits are refused. |
| Refuse every token that is not in a generated form | Not built: the docs allowed any 16 random characters |
| A salt from the server | Not built: the one who tests guesses is the server, and would send a constant |
| A salt from the client | Not built: anyone who connects would make a node run scrypt |
| The `--join` list as the salt | Not built: a reader may use other names or a tunnel |

So the salt is still the job name. A table for the default name that reaches an accepted token needs 1e11 entries, or 1,600
core-years (projected), if zxcvbn's estimate is right. It is generous for phrases: `my-secret-token-123` passes.

## The whole job

Six 2-core VMs with a 2 ms round trip, one worker and one storage node each, 400 MB of state, 0.9 s steps, a
checkpoint every 12 steps, 10 commits in each run. Three alternating runs; every output was correct.

| | Encrypted | `--trusted-network` |
|---|---|---|
| Agent's CPU per run, s | 8.8, 9.0, 9.0 | 6.3, 6.5, 6.5 |
| Storage node's CPU per run, s | 8.4, 8.9, 8.8 | 5.8, 5.8, 5.8 |
| C, s (each ± 0.1 to 0.5) | 3.10, 3.06, 3.14 | 2.87, 2.75, 2.76 |
| L, s | 5.0, 4.9, 5.2 | 4.9, 4.6, 4.7 |
| 1 MB `all_reduce`, ms | 31, 27, 34 | 33, 41, 39 |
| Cold start, s | 5.0, 4.3, 4.8 | 5.1, 4.5, 4.9 |

So a checkpoint costs each end 0.25 to 0.3 s more CPU, and C grows by 11%. That is three to four times what
loopback predicts, which is a miss. The cause was not profiled; data that is not in the cache and shorter reads
are candidates. C is high in both columns, probably because this short interval leaves no time to pace uploads.

## Modes

Both ends state their mode, and a difference is an error that names both. A client never falls back, so nobody
can force plain traffic. At first that also refused `--join` against `stepmark run`, which does not encrypt; its
nodes now accept encrypted clients too. A `--trusted-network` node does not, because a machine without that option
could then join although no peer can connect to it.
