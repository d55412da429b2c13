# Protocol reference

The rules behind [docs/architecture.md](../docs/architecture.md) that only a change to the protocol needs.

## Elections and quorums

1. **Pre-vote.** A coordinator campaigns only if a quorum of storage nodes hears no leader. The leader
   itself starts a generation whenever a worker is lost.
2. **Promise.** Each node durably grants a generation to one coordinator process.
3. **Probe.** A second round shows that a quorum still holds its promises at one instant, so a node
   cannot promise and then return with an old disk before the election ends.
4. **Write-back.** The winner commits the highest record under its own generation before it restores
   or deletes anything.
5. **Commit.** A version is committed when a quorum has synced it. A timeout means unknown; the next
   election resolves it.

A quorum is a majority of confirmed voters, or `n - majority + 2` voters if some are unconfirmed. A
node is unconfirmed from its start until it holds a commit that began after that start. A node with an
empty or corrupt disk has a new identity. Members change through a joint membership, never below 3 voters.

With at most 5 voters, the record also names up to 3 *witnesses*, which store only the record and run
inside a coordinator or an agent whose machine has no storage node. A majority of confirmed voters then
needs one witness too, unless a member is known to be wiped. Any majority is a quorum with all witnesses.

The record grows with the ranks and goes to every storage node, so the leader sends it to 16 nodes,
which relay it. It sends directly to any node that is late.

## A checkpoint

1. The leader gives each agent a permit for the next attempt, and marks it due after `sqrt(2CM)`
   seconds. C is the delay that the workers measure for a checkpoint, and M is
   `--seconds-between-failures`.
2. Each collective carries a few control bits, so all ranks pick the same step boundary without a
   barrier of its own. A step with no collective ends with a barrier.
3. At the boundary the worker copies its state, input cursor, random generators and new output into
   the free buffer, and continues. With a spare core, [large arrays are copied after the
   pause](../docs/architecture.md#the-pause). Another buffer keeps the last committed part.
4. The agent digests the part, erasure-codes it and streams the fragments to nodes in distinct failure
   domains. Each node checks the digest, syncs file and directory, checks the generation again and
   acknowledges. With a spare core, the upload is paced to take a tenth of the interval.
5. When every rank is prepared, and has sent the digests of the step after the boundary,
   holders read every fragment of every part back from their disks, reused ones too, and check that
   earlier output is present. The leader then commits the manifest. An attempt with a damaged fragment
   or without progress is aborted and retried, and the job goes on.
6. A node that learns of the commit deletes the fragments that this record has retired.

| Choice | Default |
|---|---|
| Code | Reed-Solomon with up to 8 data and 2 parity fragments; 1 parity below 5 failure domains; plain copies below 512 KiB |
| Placement | The rank's own machine, then [machines without a rank](../docs/operations.md#spares-and-slow-machines), then its neighbours on a ring that leaves out slow machines. The own machine holds a parity fragment, so its loss needs no decoding. |
| Unchanged state | If at most half of a part's 256 KiB blocks differ from an earlier full upload, its base, only those are sent. Checkpoints alternate between two bases, so consecutive ones share no object. |
| Common state | Ranks whose samples of block digests overlap send the leader all their digests. It divides what they have in common into up to 64 shares, which different ranks upload, if that saves 8 MiB and 1/32 of a part. A rank may be in 4 such groups. The commit requires the shares' digests to equal those of each rank's own bytes. |
| Output | A rank's last segment is replaced by each checkpoint until it has 1 MiB. Full segments are merged eight at a time. |

Repair, compaction of output and import from an archive are one operation: an agent reads objects and
stores them under a new key, and a commit swaps the keys. The objects pass through a temporary file,
so the agent's memory does not grow with their size.

Receiving fragments is most of a machine's delay, and the job waits only for its slowest ranks. So the
slowest quarter of the machines receive no fragments from others, if the rest are faster by enough to
take a third more each.

## The background copy

The first checkpoint of each generation is a direct copy and a dry run. It finds the arrays that a
step leaves unchanged for 1 s per GB, and at least 50 ms. Only those are copied later, and only if
they add up to 16 MiB. After a write during the copy, the attempt is repeated at a later step, and all
ranks copy directly for the next 4, 16, 64, ... checkpoints. No write is blocked.

## Local snapshots

| Risk | Rule |
|---|---|
| A generation diverges, takes a snapshot and crashes | No rank takes one before it has verified its resume. |
| Abandoned sets look newer after a fallback or a rollback | Before any step, the record names the running generation. Only its sets count. |
| A fenced worker writes to a buffer | The agent first reaps the process tree, and compares the buffer with the digest taken at sealing. |
| The commit stalls, or lands late | It has a deadline, and the fallback commits a later version of the record. |

## Recovery

Any lost worker starts a generation.

1. The leader cancels uploads and repairs, whose writes would delay the election's syncs. The agent that
   is likely to take the lost rank starts to download its part, unless it began when the rank was
   first suspected. Each agent kills its worker's process tree meanwhile.
2. The agent's standby process, which has imported the job and mapped the buffers, becomes the worker.
   The next standby starts a second after the first step.
3. After the election, the workers restore from their local buffers. Only a new rank reads fragments,
   in parallel, so one death moves one part.
4. No rank takes a snapshot until it has reproduced the manifest's reference digests.

Every part, local or downloaded, is checked against the manifest's digest before it is restored. An
early download of another part is discarded.

A spare has the user's code imported and its buffers touched. It also holds touched memory of a part's
size, which it frees for the state when it gets a rank.

## Spares and slow machines

| Rule | Detail |
|---|---|
| Slow ranks move to spares, in batches, at a checkpoint | After at least 10 steps and 15 s, if the step would be 2% shorter beyond noise, and the rest of the job repays the restart twice |
| Moves become rare | From the third batch on, only once the slowdown has cost as much as two restarts |
| A heavy rank stays | A rank that is as slow after one move, or at most two, counts as heavy |
| A spare is taken to have the median speed | Until it has run a rank. If most machines are slow, nothing moves. |
| A lost rank goes to the fastest spare | The control record keeps the speeds, and they fade with age |
| Machines without a rank store and repair | They take fragments up to 80% of their disks, at 125 MB/s each, for at most 25 s or a quarter of the interval. A checkpoint that the job waits for goes to all machines. |

## Packages

A package imports only from the rows below it, which `tests/test_layout.py` checks.

| Packages under `src/stepmark/` | Contents |
|---|---|
| `cli` | Commands |
| `bench`, `divergence` | The synthetic job; `check` |
| `launch`, `export` | Supervision; export and archive |
| `reader`, `integrations`, `monitoring` | Status, output and checkpoints for commands; PyTorch; metrics and reports |
| `worker`, `agent`, `coordinator`, `storage` | One package per role |
| `parts` | Snapshot buffers, coding and transfer |
| `protocol` | Settings, messages and process setup that several roles use |
| `quorum`, `data`, `state`, `exchange` | The control record; input; serialization; collectives |
| `transport`, `files`, `retries` | Framing and authentication; durable files; retries |
| `errors` | Exception types |

## Connections

The client and then the server send `STEPMRK`, the protocol version 3 and a mode byte. The modes must be equal.

Mode `N`, the default, is `Noise_XXpsk3_25519_AESGCM_SHA256` with random static keys and empty payloads. The
prologue is those 9 bytes. The pre-shared key is the scrypt (N = 4096, r = 8, p = 1) of the token, salted with
the prologue and the job name. The server confirms with an empty transport message, or refuses with 16
zeros. Each later message follows its 2-byte big-endian length, and each direction rekeys every 2^20 messages.

Mode `T` runs this handshake inside TLS 1.3, and mode `P` (`--trusted-network`) runs it in clear:

| Direction | Content | Bytes |
|---|---|---|
| Client to server | Nonce | 16 |
| Server to client | Nonce; its `IP:PORT` as text padded with zeros, or only zeros with TLS | 40 |
| Client to server | Proof | 32 |
| Server to client | Proof, or zeros if the client's is wrong | 32 |

A proof is the HMAC-SHA256, keyed with the job token, of the sender's role, the first two messages
and the job name.

## Functions of `stepmark.state`

| Function | Result |
|---|---|
| `Origins(state, program)` | A record of the initial objects. Create it before the restore, and pass it to that and to each capture. |
| `capture_state(state, cursor, origins)` | A `Capture` without variables, with `size_bytes` and `write_into(buffer, thread_count)` |
| `restore_state(state, buffer, thread_count, origins)` | The cursor. `state` is restored in place. |
| `read_state(buffer)` | New objects, with each `state_dict` object as its dict |
| `flatten_state(tree)` | The leaves by key path |
| `encode_safetensors(tree)` | The bytes of a safetensors file |
| `compute_state_digests(state)` | A 64-bit digest for each key path of a live state |
