# Review of library use and defaults

The code was read against the installed sources of pyeclib, fsspec, s3fs, torchdata and PyTorch, and
against pyeclib's repository. Statements about the kernel and the standard library rest on their
documented behaviour and were not tested by experiment, unless a test is named. Then each caveat in
`docs/` was asked one question: can the default give a wrong result, lose data or admit a stranger?
[defaults.md](defaults.md) continues with the cases that this pass left open.

## Defaults that changed

| Problem | Change |
|---|---|
| `run --dir .` used any directory. It took each `storage-*/` for a node and deleted its `incoming/`, and replaced `launch.json` | A directory with other files is refused, unless it holds an earlier run |
| An existing directory kept its mode, so others could read the event log. A `token` that another user had put there was trusted | Each launch sets mode 0700, and checks the owner of the directory and of Stepmark's entries |
| `node` took a token file with mode 0644 | Refused if every user can reach it. Group access stays, for Kubernetes secrets |
| Exports and archives had mode 0644, and `NAME.partial` followed a symbolic link | Modes 0600 and 0700, and `O_EXCL` |
| `node` sent plaintext between public addresses | Refused without `--trusted-network` |
| Gloo bypassed the job's TLS without a word | Refused with TLS or on a public address, without `trusted_network=True` |
| A resume changed random augmentation in loader processes | They seed the global generators before each batch |
| A module's `self.count += 1` was lost by a restore | Public scalar attributes are saved |
| A restore overwrote a constant that was a rebound key's initial value | Fixed where the state shows the intent; see below |

### Seeds in loader processes

Three designs were considered. A wrapper around the dataset hides its type from `worker_init_fn` and
from torchdata's `Stateful` check. Saving the generators needs a patch of torchdata's private worker
loop, whose state has three fixed keys. The chosen one uses two public hooks: `worker_init_fn` seeds
the first batch, and `collate_fn` the next. It relies on process `i` reading every `num_workers`-th
batch, also after a resume, which the test checks. An `IterableDataset` breaks that rule once one
process has run out, and was left for the second pass.

### The initial array of a rebound key

Two loops start from the same objects and need opposite restores:

```python
state["w"] = state["w"] + initial  # initial must keep its values
state["w"] = w = w + 1  # w must receive the restored values
```

`stepmark check` reported the first as diverged. Never overwriting would break the second, and
refusing a rebound key whose initial array is alive would refuse many correct jobs. A snapshot now
lists the keys whose initial array is alive and whose current array has no reference from outside the
state. No variable follows such a key, so the restore gives it a new array. Any other reference keeps
the old behaviour, so the rule turns no correct job into a wrong one.

The first version passed its unit test and still diverged under `stepmark check`: a reference cycle in
`compute_state_digests` held the current array. This shows the limit of the rule. A loop that reads the
initial array and also keeps the current one in a variable is ambiguous, and gave a wrong result
until the second pass.

## Libraries and the kernel

| Subject | Finding |
|---|---|
| `fsync` and rename | The order is right, and a failed `fsync` is never retried on the same file. Two directory syncs were missing: the parents of a new export directory, and `fragments/` at start-up. Both were added |
| `O_DIRECT` with `sendfile` | A slow reader of a deleted fragment can fill the page cache of a reused file, which the scrubber's direct reads never see. The writer now drops the cached pages. No test can force this race |
| `O_DIRECT` alignment | Buffers, offsets and lengths are multiples of 4096. A file system without it gets buffered writes. One that accepts the flag but needs larger blocks fails the write with an error |
| Kernel | `pidfd_open` needs Linux 5.3. `MADV_POPULATE_WRITE` needs 5.14 and only saves time |
| `PR_SET_PDEATHSIG` | It follows the starting thread, and both parents start children in their main thread. A parent that dies before the call is noticed as the end of the child's socket |
| asyncio | Cancellation closes each channel. See the next section |
| Signal handler | `Rollback` can arrive between a lock's acquisition and its `try`, as `KeyboardInterrupt` can. A worker that then hangs is replaced after a timeout |
| TLS with `poll` | The exchange polls only after `SSLWantRead` or `SSLWantWrite`, so no decrypted byte waits unseen. The handshake consumes the session tickets that would make a pooled socket readable |
| pyeclib | It never releases the GIL, so threads may share a driver. Headers are rebuilt at run time and have no data checksum. The parity is the Cauchy code over GF(2^8) with polynomial 0x11D; `test_parity_format.py` computes it independently |
| fsspec, s3fs | A failed streamed write commits a prefix, which the manifest or record, written last, excludes. The 19 S3 tests pass |
| msgspec | Frames are limited to 64 MiB before decoding, and deep nesting is a protocol error |
| Python 3.12.1, 3.13.0 | With `requirements.lock`, every module imports and `stepmark demo` passes |

## asyncio, ssl, torchdata and Gloo, from their sources

Read in the installed CPython 3.11.7: `StreamReaderProtocol`, the accept and write paths of
`selector_events.py`, `TaskGroup`, the abort and buffer methods of `sslproto.py`, and
`SSLSocket.sendfile`. In torchdata 0.11: the worker loop and both iterators. In Gloo's repository:
`transport/tcp/listener.cc` and `device.cc`, at commits that may differ from the one in PyTorch 2.13.

| Finding | Result |
|---|---|
| `start_server` runs each handler in a task of its own, and only logs its exception. The coordinator went on with a half-updated machine and a stale channel | `serve_channels` moves an authenticated handler into the node's task group. The handshake stays outside, so a peer without the token cannot end a node |
| The loop only logs an exception from `call_soon_threadsafe`, which delivers relayed records and restore notices | `call_in_task_group` |
| `TaskGroup.create_task` raises during shutdown, and leaves the coroutine unawaited | Both helpers close the coroutine |
| A TLS transport returns `None` for its socket once the connection is lost. The `AttributeError` would have ended a connecting node. Not reproduced | A connection error |
| The TLS handshake of `start_server` has its own timeout of 60 s, not the documented 10 s | Set |
| A cancelled member of a `TaskGroup` does not cancel the group | As `CoordinatorLinks` assumes |
| A handler's task is referenced by its protocol until the connection is lost | No task can be collected while it waits |
| `write` after a lost connection drops the data; `abort` drops what is buffered | As `Channel` assumes. The server's refusal is written to an empty buffer, so it is sent before the abort |
| Out of descriptors, the server pauses for 1 s and accepts again | No change |
| `Executor.submit` keeps an exception in a future that nobody reads (commit clean-up, relay, event log) | Each catches `OSError` itself. Any other exception was lost |
| Gloo's listener gives a pair to whoever first sends its sequence number, and stays open for the life of the device. A failed `accept` is fatal, so the socket cannot be shut down from outside | Gloo is no longer used |
| torchdata seeds a process once, and calls `__iter__` again on resume | See [defaults.md](defaults.md#global-generators-in-a-loader) |

No code uses `wait_for` or awaits `Server.wait_closed`, whose behaviour changed in Python 3.12.

## What stays, and why

| Caveat | Reason |
|---|---|
| `node` binds 0.0.0.0 | A host name often resolves to 127.0.1.1, or not yet at all in a pod. Every connection must prove the token |
| Plaintext on a private network | TLS needs certificates that only the operator can issue. Someone on the path can read and change traffic |
| A weak token can be guessed offline | It takes a recorded handshake, or a listener that a client connects to. Generated tokens have 256 bits |
| The metrics port has no authentication | It is read-only, and listens on loopback by default |
| A shard edited with its size and mtime kept | Not a fault: the index compares ctime too, and each block is verified when read |
| `--allow-change` | Explicit, for one named setting. Changing the data order within an epoch repeats or skips records, and any use drops the stored replay digests |
| `--create` on wiped storage | The `created` marker refuses it while the run directory survives. If all directories are gone, nothing tells the job from a new one |

## Encryption, process trees, bytecode and input formats

Opened: sections 9.2 and 9.3 and the security considerations of the Noise specification, and
`proc_tid_children(5)`. The other rows come from reading our code and running the installed libraries.

| Finding | Result |
|---|---|
| A forked process that sends on an inherited `EncryptedSocket` repeats the parent's key and nonce. Only the worker's collectives checked for a fork | The cipher raises `ForkError` |
| Python validates a `.pyc` by the source's size and its mtime in whole seconds. With both equal, the old code ran under the new code's digest | The job's bytecode is validated by a hash. Never caching it would compile each editable package in every recovery |
| The agent adopts orphans, but reaped them only after the worker's exit: 50 background commands left 50 zombies | It reaps them every second |
| `/proc/PID/task/PID/children` needs `CONFIG_PROC_CHILDREN`. Without it the agent would crash at each exit of a worker. Not run on such a kernel | It then reads each process's parent |
| The file may omit a child while another exits | The agent lists and kills until the list is empty. An unreaped child's pid cannot be reused |
| A discarded standby has two waiters, and the slower one gets `ECHILD`. Not reproduced | Ignored |
| OpenBLAS calls `exit(1)` if it cannot allocate its buffers, so agents restarted forever under `ulimit -v 150000` | Five crashes in a row before a node has imported its code end the launch. So does a node's error that a resource limit explains |

| Checked | Result |
|---|---|
| Noise: tokens, nonces, reflection | `e` is mixed into the key, as a PSK pattern requires. Each direction has its own key and counter |
| Noise: downgrade, truncation | The mode is in the prologue, and no peer can turn encryption off. Each frame states its length, so an early end is an error |
| Noise: data before authentication | Handshake messages have fixed sizes. `decrypt_into` leaves zeros after a wrong tag, which a test now asserts |
| gzip and zstd, two members cut at every byte | Only the cut exactly between the members is accepted, and that is a valid file. Empty members and skippable frames are read; trailing garbage is an error |
| The lease, the TCP probe, read-back verification, tar, Arrow, Parquet footers | Only our code was read, and no fault was found |

## After 0.2.0: archives, process groups and input

Opened: listing, range reads, uploads, `close` and the error table in s3fs and fsspec 2026.9, and `new_group` with its
naming in PyTorch 2.13. The other rows come from reading our code and running the installed libraries. Of the
roughly 16,000 new lines, the reading covered those that depend most on a library. It left out most of the
coordinator's and the snapshot format's own logic. [defaults.md](defaults.md#secrets-in-archives-and-messages) has the leaks.

| Finding | Result |
|---|---|
| A machine without the archive's mount created the directory on its own disk. The other agents failed, so it wrote the whole copy, which counted as archived. Found by reading. | [A second machine writes the record](background-archive.md#tests) |
| s3fs sends the last part and completes an upload in `close`, and does not abort it if that fails | The failure of `close` discards the upload too |
| Pruning took any `objects/WORD.1-2-3-4` for its own file | The name must start with a digest |

| Checked | Result |
|---|---|
| s3fs `ls` | It raises for every error of the prefix's own listing, and `FileNotFoundError` for an empty one. The listing cache is off. |
| s3fs `open` | The third argument is the part size, which must be at least 5 MiB. Setting `closed` before `discard` publishes nothing. |
| s3fs errors | `ExpiredToken` and `RequestTimeTooSkewed` are `PermissionError`, and `BadDigest` is `EINVAL`. One request gives up at once, and the leader retries the task. |
| `new_group` with `sort_ranks=False`, one rank, `new_subgroups`, and a 2 by 2 mesh and its flattening | Gather, broadcast and send give Gloo's results on 4 ranks |
| `use_local_synchronization` reuses a destroyed group's name | Four such groups in a row give the right sums |
| pyarrow 27: dictionaries, run ends, structs, lists and maps, nested to depth 3 with offsets and nulls | 4,000 random columns equal `to_pylist` |
| Possessive quantifiers, which are new in Python 3.11 | The Thrift scanner gives equal offsets on Debian's 3.11.2 and on 3.11.7 |
| scrypt's `maxmem`, the edge-triggered event file, zstd's window for patches, signatures of compressed files, tenacity's callbacks, buffers during an upload | Only our code was read, and no fault was found |

## Runs of both releases, written afresh

[upgrade_check.py](experiments/upgrade_check.py) runs each example with the release itself, to its end and until a
kill after three commits, and archives the second run. This code then reads all three with `status`, `checkpoints`,
`verify`, `output`, `export` and `load_state`, reports on and resumes both runs, imports and continues the archive, and
starts the job anew.

| Release | Jobs | Output, exported tensors and state |
|---|---|---|
| 0.1.0 | The README's, DDP, the language model | Identical |
| 0.2.0 | Those, the tutorial's and FSDP2 | Identical, except for a new FSDP2 job. Its mix has the new order; with sampler version 1 its output is the same. |
| Both | The tutorial's job on three `node` launchers: killed, served, resumed | The same output and weights |

It found one fault. Serving a release's job stored an empty timeline, and `report --dir` then refused a machine's
directory instead of reading its event log. No option of 0.2.0 is gone or has another default, and the changelog
names each removed option of 0.1.0.
