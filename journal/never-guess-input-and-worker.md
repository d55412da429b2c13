# Limits, timeouts and fallbacks of the input, the worker and `stepmark check`

What cannot be verified must not count as verified. This lists each size limit, timeout, sample,
suppressed exception and fallback in `data/`, `worker/` and `divergence/`, except for the batch digests.

## Removed, or now refused

| Where | What passed | Now |
|---|---|---|
| `batch_reader`: a generator was no longer watched once a step had drawn from it | A transform's later draw, in any job with dropout | Every change is attributed; see below |
| `packing`: `tokenize` was tested on the first document only | A global draw for a later document | Refused at any document |
| `global_draws`: PyTorch was not watched in the batch that imported it | A draw after a lazy import | The import counts as a change |
| `batch_reader`: batch 0 was prefetched while the job's code still ran | Draws of both, in either order | User code starts when batch 0 is requested |
| `packing`: the document's digest was compared only if some document had tokens | A tokenizer that returns nothing ended the job | Compared if any document was read |
| `mixing`, `packing`: a cursor of another shape counted as none | Documents read again from the start | The order digest refuses it |
| `loader`: the position followed from the step | [Skipped and repeated records](changed-input.md) | Exact, or refused |
| `step_loop`: a step past the new step count meant the end | A smaller dataset finished the job | The cursor decides |
| `mix_schedule`: weights in units of 1/252,000 | [A longer epoch](mix-order.md) | 12 digits |
| `arrow`: a glob stood for a `save_to_disk` directory | Stale and missing shards | `state.json` decides |
| `replay`: a rollback to before a change of the input counted as accepting it | No comparison, and `TorchLoader` resumed by count | Refused by name |
| `digests`: `MAX_LOGGED_STEPS` | Repeated steps after the 100,000th since a commit | No limit. That many make a checkpoint due |
| `user_code`: only source files were logged | An edited module in a zip file, or a `.pyc` without source | Logged |
| `user_code`: a missing log variable was suppressed | Imports after `os.environ.clear()` | The path is read once |
| `program`: only a file's first import counted | An edit that a later child process imported | Refused by name |
| `check`: steps were counted on rank 0, and one without a trace was skipped | `IDENTICAL` with a missing trace | `INCONCLUSIVE` |

## Attributing a draw

A generator's state does not tell which thread changed it.

| Option | Result |
|---|---|
| Stop prefetching once a step draws | Not built. Exact and the least code, but every job with dropout would lose its overlap of I/O |
| `sys.setprofile`, or a dispatch mode, in the prefetch thread | Not built: no one hook sees all three libraries, or a call through `map` |
| Compute the batch again between steps | Kept for records that cannot be pickled. It decodes a window again each time |
| Repeat the call on a pickled copy until the state stays unchanged | Chosen. A call that still changes it three times while the loop waits is refused |

The first call's result is the one that is used, so timing changes the cost and never the records.
`experiments/global_draws.py`, ms a step with 256 records, three alternating runs on a loaded machine:

| Transform | Dropout | 0.2.0 | Each record checked | Groups of 32 (chosen) |
|---|---|---|---|---|
| Trivial | No | 142-153 | 141-161 | 154-162 |
| Trivial | Yes | 196-210 | 221-230 | 174-215 |
| About 130 ms a batch | No | 148-166 | 146-167 | 138-170 |
| About 130 ms a batch | Yes | 209-221 | 254-268 | 277-333 |

The last row is the price: a transform makes progress only while the step does not draw. Checking each
record suits that row better, but one read of NumPy's state takes 85 us, against 19 us for `random` and
4 us for PyTorch, which would dominate a light transform. An eighth of the delay between repetitions gave
258-269 ms in the last row, for 7% more CPU time there and 188-239 ms in the second row, so it was not taken.

## Kept

| Where | Why nothing unchecked passes |
|---|---|
| `MAX_REFERENCE_STEPS` (4) | It bounds how many further steps a manifest holds. A commit waits for the state's digests, which the first or second step supplies, at any size or speed |
| `MANIFEST_KEY_GROUPS` | The groups only locate a difference. A digest of all keys decides |
| Arguments cut to 160 characters | A digest of all of them is appended |
| `predict_import` assumes no change if it finds no file | The import itself is compared when it happens |
| A torn frame of the digest log, or a torn trace line | The kill came before that step ended. `check` now counts the traces |
| Failed writes of bytecode | The source is compiled instead |
| Background copy: minimum sizes, the dry run, no `userfaultfd`, a voided digest | They choose between two exact ways. A write voids the copy, and the next step replaces the digest |
| `PERMIT_WAIT_SECONDS`, `OUTPUT_CHECKPOINT_BYTES`, cost samples, prefaulting | Only the time of a checkpoint |
| A closed agent connection | It fences the worker |
| Lengths of error texts, schemas and lists of changed files | Only messages |
| The content fingerprint | It is no sample: every block is digested when indexed, and again when read |
| File size and stamp as the cache key, even if a store has no stamp | A stale entry fails its block digest |
| An unreadable, damaged or unwritable index cache | The files are scanned again |
| Samples of 16 files and 1 MiB for the block size; window and block limits | They choose an order, which the fingerprint and the order digest cover |
| `ARRIVAL_TIMEOUT_SECONDS`, scan memory, page and template caches, `_MAX_GAP_BYTES` | Only who reads which bytes, and when |
| Largest line, record, row group, header, dataset, sequence and prefetch; smallest weight; empty documents | Each is a named error |
| A `DataError` during read-ahead | The record is read again, and raises in its own batch |
| A second JSON parser, scalar conversion for Arrow, single row groups for Parquet | The same values, or a named error |
| A missing directory while matching | Every pattern must match a file. Other errors and dangling links are raised |
| Inferred partition types | From all values, which are in the fingerprint |
| The prefetcher's join timeout of 0.1 s | The thread is cancelled, and its results are discarded |

## Kept, with a limit that the docs state

These check the assumption that a job is deterministic. None is reported as a pass.

- **Unverified checkpoints.** The last one has no next step, and a `stop` may lose its extra step. The
  timeout includes the measured step time, so long steps alone do not cause it. The part's digest, the
  fingerprints, the check of variables and the cursor still apply. Only the repeated step is missing,
  which the resume and `stepmark checkpoints` report, and the job exits with code 0. A refusal was
  rejected: a requeue script would have to carry `--allow-change replay`, and so lose the check for all
  other resumes. In the [audit](audit.md), 1 of 1,685 manifests before the last was unverified.
- **The arithmetic fingerprint** samples kernels, and only four libraries' versions are compared. Compiled
  extensions are not, because one that is built at run time may differ between machines. The replay check
  compares their effect on the whole state for one step.
- **`GeneratedDataset` and a user's dataset** supply their own fingerprint, and a `tokenize` with a private
  generator is tested on one document. The code fingerprint and the repeated batches cover them as they
  cover any step.
