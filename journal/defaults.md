# Defaults that gave a wrong result or admitted a stranger

The first review ([library-review.md](library-review.md)) left several cases with only a note in the
docs. Each must now give the right result or an error that names the cause. Figures are measured on a
shared 32-core AMD EPYC VM with a load average of 30 to 40.

## Attributes of modules

`self._counter += 1`, a list or a plain tensor in a module was lost by a restore.

| Option | Verdict |
|---|---|
| Refuse any attribute that changed | Refuses `self.attention = weights`, old-style `weight_norm`, pruning and every cache. Detecting a change in a tensor also costs as much as copying it |
| Save only what changed since the start | Wrong for a module-level model, whose attribute may change after the checkpoint and must be rolled back |
| Save everything, and refuse unsupported types | Refuses loggers, functions, configuration objects and `self.distribution = Normal(...)` |
| Save everything supported, keep initial objects, and replace the rest with a placeholder that raises on use | Chosen |

The placeholder settles what no snapshot can know: whether the next step reads the value or overwrites
it. Its price is that the error comes at the resume; `stepmark check` provokes it in advance. A lazily
created library object that used to be recreated after a resume now raises too.

Private names are skipped if a method of a PyTorch class assigns them, which is read from its
bytecode. A list of names would age with each release, and skipping all private names of stock classes
would lose a counter that the user puts on a `Sequential`. Attributes stay out of the digests of
`stepmark check`, because a timer in one would make a correct job look nondeterministic.

CPU milliseconds of `capture_state` with gradients and Adam, the best of 15 in each of three
alternating runs:

| Model | Before | After |
|---|---|---|
| 24 Transformer layers | 13.3, 12.8, 14.1 | 14.8, 13.6, 18.2 |
| 50 blocks of convolution, normalization and activation | 11.5, 9.0, 10.6 | 12.7, 10.8, 15.4 |
| 1,250 linear layers | 127, 114, 119 | 121, 106, 137 |

A large constant in an attribute, such as a mask, is now copied with each snapshot.

**Still not seen:** a change inside an installed library's object that has no `state_dict`, such as a
SciPy distribution with its own generator. Comparing such objects would refuse loggers and writers.

DDP's `require_forward_param_sync` decides whether the next pass broadcasts the buffers. A state may
hold only the wrapped module, so a registration hook finds its wrapper. Without the hook,
`test_process_group.py` fails.

## Global generators in a loader

The known case was an `IterableDataset` in loader processes. The test written for it showed more: all
six of its cases failed before the change, including a stream in the main process, a sampler that calls
`random.sample`, and a `set_epoch` that shuffles.

| Option | Verdict |
|---|---|
| Save each process's generators with its state, or seed them for each batch | Right for noise on each record. Wrong for `order = permutation(n)` at the top of `__iter__`, which a resume calls again with the generators of the middle of the epoch |
| Refuse a dataset that draws | Refuses the usual shuffle buffer |
| Always read the epoch again | Loses the fast seek of a dataset that has a complete `state_dict` |
| Detect a draw, and only then read the epoch again | Chosen |

In the main process the loader gets generators of its own, swapped in around each read, or its draws
would interleave with dropout's. Each is keyed from the same generator of the job, so that ranks which
seed `random` alike still shuffle alike. The price is a slow resume for a long epoch with such draws.

## A rebound key

A restore overwrote the initial array whenever anything outside the state referred to the key's current
one. That was wrong for more loops than the review knew:

| Loop | Needs | Before | Now |
|---|---|---|---|
| `new = state["w"] + initial; state["w"] = new` | A new array | Wrong | Right |
| The same with a dict or list as the initial value | A new container | Wrong | Right |
| `old = w; state["w"] = w = 2 * old` | Overwriting | Right | Right |
| `w = initial`, then `state["w"] = w = w + initial` | Both | Wrong | Refused |
| `w = initial`, then `state["w"] = w = w + 1`, with a local `initial` | Overwriting | Right | Right |
| The same with a global `initial`, or one in another object | Overwriting | Right | Refused |

Comparing reference counts at the start and at the snapshot cannot tell the first row from the third:
after one step, `old` has replaced `w` as the holder of the initial array. So the variables on the call
stack are followed by name, and only other references are counted. Before Python 3.13, reading
`f_locals` leaves a dict on the frame that would keep a 400 MB array alive; it is cleared again.

The first version refused the last two rows. The bytecode shows that a local variable is not loaded again;
nothing shows that for a global one. That refusal is the price, and its fix is one `.copy()`.
Assigning to the caller's variables would serve every row, but needs a private C function before 3.13.

## The process group

Gloo and its store accepted any connection, and the `*_object` collectives unpickle what they receive.

| Option | Verdict |
|---|---|
| Listen only during the rendezvous | Gloo has no call for it, and a failed `accept` is fatal |
| Verify each pair with the token after connecting | Gloo parses a stranger's bytes first, a stranger can still block the rendezvous, and TLS is still bypassed |
| Run the collectives on the exchange | Chosen |

Milliseconds on 4 ranks over loopback, three alternating runs of `experiments/ddp_sums.py`:

| Group | 4 kB | 1 MB | 25 MB | DDP step, 50 MB |
|---|---|---|---|---|
| Ordered sums on Gloo (before) | 2.4, 2.4, 9.5 | 5.8, 4.5, 10.1 | 49, 52, 70 | 241, 227, 256 |
| The exchange | 1.6, 1.8, 1.2 | 3.1, 3.2, 2.5 | 55, 52, 44 | 225, 218, 186 |
| Gloo's ring, which does not resume exactly | 3.6, 3.0, 2.0 | 4.0, 3.8, 2.7 | 43, 38, 34 | 215, 217, 205 |

The store, the watcher thread and the abort by a timed-out receive went away with it. `reduce_scatter`
now moves twice the necessary bytes, and `all_to_all` is routed through the hypercube. Neither was timed.

## The handshake

No secret crossed the wire and nothing could be replayed, but reading the protocol showed two openings
for someone who is not on the path:

- The server proved itself first, so one connection gave anyone a value to test guessed tokens on. The
  client now goes first, which adds half a round trip.
- Nothing tied a proof to a connection. Another user of a machine could listen on a dead node's port,
  pass a client's handshake on to a live node, and keep that connection.

| Option against the relay | Verdict |
|---|---|
| TLS by default | 1.8 to 2.2 CPU seconds per GB against 0.4 to 0.6, and 10 to 13 ms per connection against 0.3 to 0.4 (both ends, loopback, three alternating runs). Python before 3.13 cannot key TLS with the token |
| A MAC on each frame | The relay still reads everything. Bulk data would need a cryptographic hash too. Not built |
| The proof covers the server's address, and the client compares it with the one it connected to | Chosen: free for each byte |

NAT and tunnels look like a relay, so they need TLS or `--allow-forwarding`, and the error says so.
Someone on the path can still read and change plain traffic, and anyone can occupy connections.

## Processor models

On one machine, disabling AVX-512 changes NumPy's float64 `exp` and `log` and PyTorch's softmax.
OpenBLAS's SkylakeX kernels differ from its Haswell ones. The replay check sees this only if a step
repeats, so not after a stop or a drain, and then hours into the job.

| Option | Verdict |
|---|---|
| Compare model names | Refuses clusters whose models compute alike |
| Pin every library to AVX2 | Slows every job on newer processors. It is the documented remedy for a mixed cluster |
| Compare the results of a few kernels, 1.5 ms at load | Chosen, as the fingerprint `arithmetic` |

## Other caveats

| Caveat | Result |
|---|---|
| Each worker had a random `PYTHONHASHSEED`, so `enumerate(set(words))` differed between ranks and restarts | Fixed at 0 |
| The check for a public address missed a host name that resolves to 127.0.1.1 | It covers `--join` too |
| `TorchLoader` resumed a dataset that had gained a few records | Its length is compared |
| A set's order after a restore, and a `transform` that uses the global generators | Left at first, and fixed in the review below |
| A counter in a local variable | Stays. It cannot be told from correct code; the replay check and `stepmark check` find it |

## Review with ordinary programs

About 50 new training programs ran under `stepmark check`, four of them with `transformers` 5.27 models.
Figures are from single runs at a load average of 70 to 280. Pauses are CPU time.

| Problem | Cause | Fix, and the rejected options |
|---|---|---|
| Wrong: DDP with `find_unused_parameters` and `no_sync` | The reducer's map of used parameters was lost, so a gradient stayed unreduced | Hooks keep a copy, which a restore replays. `_get_local_used_map` returns the reduced copy, not the live map. Marking every parameter with a gradient fails if the next step drops it |
| Wrong in the last bits: DDP on 3 ranks with `gradient_as_bucket_view` and `set_to_none=False` | DDP divides a view of a bucket, and multiplies a restored gradient by the reciprocal | The built-in hook divides both. Rebuilding the buckets in the restore needs a collective |
| Wrong: `state = {"w": w, "best": w}` with `w = w - g` | The initial array went to the key that still had it, not to the key that `w` follows | The holders decide, and two holders are refused. Liveness follows the control flow, so a variable that is assigned before its use does not count |
| Wrong: iteration over a set | Adding the members again builds another table | The slots are saved and written back through `ctypes`. Refusing sets would refuse every `seen` set. For 200,000 integers the pause goes from about 100 to 150 ms |
| Wrong: global draws in a `transform` | It runs ahead of the step | The generators are compared around each batch. A change may be the step's, so that batch is computed again while no step runs. Never prefetching user code would slow every correct transform |
| Wrong: `model.args` undid `--allow-change args` | Its fields were restored | Unchanged scalars keep their new values if the program differs. Doing so always would lose a random initial value |
| Wrong: a `SobolEngine` attribute started again | A library object | Its fields are saved |
| Refused: `transformers` with `output_hidden_states` | It installs hooks in its first pass | Those hooks and their flag are left out by name. No general rule tells such a flag from a counter |
| Refused: TorchScript modules, and a distribution created in a step | | Restored |
| A background copy could miss a write | `PAGEMAP_SCAN` reports an absent shared page as private and unwritten (reproduced). Older kernels report a written and then discarded private page as unwritten (read in their source) | Every page must be present |
| The first background copy was void in both runs of a DDP job with 64 MB of state and short steps | It faulted in its buffer: 130 to 280 ms against 30 to 70 ms | Only copies into mapped pages are deferred. Then 0 of 105 copies were void in three runs, at a lower load |

Not fixed: a pure Python tokenizer with 50,000 merge pairs in an attribute takes the pause from 1 ms to
235 ms. Skipping large unchanged containers would be wrong for a module-level model.

## Endless loaders, creation under Kubernetes, and partition columns

**A finite loader that counts as endless.** With 256 or more batches beyond `max_batches`, a loader
without a length was cut with only a warning. No finite test tells the two apart.

| Option | Verdict |
|---|---|
| Always a `DataError`, and a second argument for endless loaders | The only complete fix. An endless stream with `max_batches=steps` would fail at its last step |
| Read as many batches again as the epoch had | Doubles the input cost of every endless job |
| Look for `while True` in the dataset's code | Misses wrappers, and needs a case for each spelling |
| Read on for a time in the worker | Later batches and the state would depend on the machine's speed |
| Read on in a forked process, for 5 s plus a tenth of the epoch's time | Chosen. A stream whose end lies beyond that is still cut with the warning |

**Kubernetes.** For 30 minutes, every pod that started could create the job on empty storage. The
permission is now a file on the volume. One start consumes it, and lost storage takes it along.

**Partition columns.** A job of version 0.1.0 on `label=cat/` directories could not resume, because its
records would gain a column. It now resumes with the records that it had.

## Secrets in archives and messages

A job was run with `-- --api-key hunter2`, and its files were searched. The key was in the control record and in every
part, and so in the archive, although messages about changed arguments had long hidden it.

| Option | Verdict |
|---|---|
| A note in the docs | `--archive` copies the key to a bucket that has other readers than the run directory |
| Hide the values of options with names such as `--token` | It guesses, and a changed value must still be refused |
| One digest | A refusal could no longer name the argument |
| One digest, and each argument's option name with 12 bits of its own | Chosen |

The new fingerprint is a function of the old text, so a record or snapshot of a release is converted as it is read.
The replay check still hashes the old text. Otherwise the first resume after an upgrade would have looked like a changed
program, and compared only batches. A run of 0.2.0 whose step was then altered still failed that check. The digest is not
stretched, so a short password can be guessed from it.

Retries logged the `repr` of each error. That of aiohttp lists the request's headers, so one 503 from an HTTP dataset put its
`Authorization` header into the rank's log and the text of the outage. A password in the URL appeared in each
`DataError`. Messages now have an error's type and text, without the password and the query of any URL.

| What stays | Reason |
|---|---|
| An archived object is checked by its size, and not read back | Its bytes match their digests as they are sent. Reading them would double the traffic; `verify --archive` does it. |
| A killed `export` or `archive` command leaves an incomplete multipart upload | Readers cannot see it. A lifecycle rule of the bucket removes it. |
| `rollback` deletes later milestones from the archive | They belong to a history that the operator has discarded |
| The rank's log and the event log have tracebacks | Both are in the private run directory, and an archive has only error types |
