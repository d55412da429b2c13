# Testing resumes with many programs

## Problem

The audits varied the faults and ran few programs, so they missed ordinary programs whose resume
differed with exit code 0. `tests/programs` fixes the faults and varies the program. A model wrote the
first 116 programs from the documentation and source of `c78ec48`, without reading the redesigned
worker.

## Method

Each program runs once uninterrupted, and once with four faults: a worker kill after the commit of
step 5, a kill of every process 3 steps after the commit of step 11, and stops at steps 17 and 23. The
output, every rank's final state and the result files are compared as bytes, without Stepmark's
digests. `test_comparison.py` plants a difference in each of the three.

| Question | Choice | Rejected, and why |
|---|---|---|
| Where is a fault injected? | At a breakpoint in `fetch_batch`, which `sitecustomize` wraps and a file controls | A wrapper around `worker.steps` adds a frame between the program and the code that saves its variables. |
| Which ranks wait there? | Only the last | A waiting survivor cannot unwind. `c78ec48` would restart it, which hides the errors of process reuse. |
| How does a stop reach a chosen step? | `stop --timeout 0.2` at the breakpoint, with 3 times the timeout at each further step | Reading the worker's directive would be exact, but depends on internals. |
| What counts as a named cause? | A declared word in the failure message | The first version also searched the stack frames, whose source lines contain variable names by chance. |

The first breakpoint also caught a `Loader` that a program iterates for evaluation, and hung. It now
applies only to calls from the worker. In the runs below every resume was from the intended step, at
load averages of up to 160 on 32 cores.

## Results (measured)

A refusal is wrong if the program must be identical, or if the message does not name the cause. "Failed"
is an exception in the program.

| Version | Programs | Identical | Refused | Wrongly refused | Failed | Silently different |
|---|---|---|---|---|---|---|
| `c78ec48` | 116 | 49 | 2 | 11 | 4 | 50 |
| The redesign, first run | 116 | 98 | 11 | 3 | 2 | 2 |
| After its fixes | 122 | 110 | 12 | 0 | 0 | 0 |

The harness lets one step end before it waits for a commit, as the redesign requires. That gives the
replay check of `c78ec48` digests in some runs, so its split between wrong refusals and silent
differences depends on timing.

The seven failures of the first run:

| Program | Outcome | Cause |
|---|---|---|
| `variable_module_imported_in_loop` | Silently different | A global of a module that a step imports was lost |
| `variable_pandas_history` | Silently different | The rows added to a `DataFrame` were lost |
| `numpy_lazily_opened_log` | Failed | A flag was restored without the writer that it guards |
| `numpy_function_rebuilt_each_epoch` | Wrongly refused | An epoch number was restored without the closure that it guards |
| `torch_lbfgs_on_plain_tensor` | Failed | A closure's cell was still empty before the loop |
| `torch_accumulation_with_grad_scaler` | Wrongly refused | A private `defaultdict` of `GradScaler` could not be saved |
| `sklearn_estimator_in_state` | Wrongly refused | An estimator was not a supported value |

The third to the sixth are exact at `c78ec48`: saving more variables can break a program that needed
none of them.

The harness cannot see an error that both runs share. One comparison of the uninterrupted runs with
those of `c78ec48`, for the 25 programs with a `TorchLoader`, found one: the new loader advanced the
job's global generators, which changed 5 results.

## Cost (measured on a loaded machine)

The 122 programs use 2,700 CPU seconds, and take 278 s with `--jobs 10`. A NumPy program takes about
10 s, a PyTorch program 30 s and a `transformers` program 45 s, because each of five launches imports
the libraries.

## Second round (measured)

Another model wrote 46 programs from the documentation and the design, without reading the worker. It
aimed at the documented limits, so the failure rate is not that of typical jobs. `c78ec48` accepts no
`range` as a source, so 13 programs ran there with a `Loader` of the same length.

| Version | Identical | Refused | Wrongly refused | Failed | Silently different |
|---|---|---|---|---|---|
| `c78ec48` | 19 | 0 | 5 | 0 | 22 |
| The redesign, first run | 19 | 6 | 6 | 5 | 10 |

A failing program joins `tests/programs` with its fix. The 21 failures were of these kinds:

| Kind | Programs | Values |
|---|---|---|
| Exact at `c78ec48`, but a restored variable describes a resource of the old process | 10 | A logging handler, a constant SQLite table, the default dtype, a hook, pending futures, a factorization, a cache's eviction order, a profiler, a rotated log, temporary files |
| A change inside a library object or setting was lost silently | 7 | A Pydantic model, a sparse matrix, a `PriorityQueue`, a frozen distribution's generator, `functools.cache`, an SQLite table, the default dtype |
| The loop's change to its dataset or sampler was lost silently | 2 | Pseudo-labels, sampling weights |
| A library object assigned under `if best is None or ...` was lost silently | 1 | A `Polynomial` |
| A value in `state` was refused | 1 | The optimizer inside an `MLPClassifier` |

A wrong guess: three programs derive a local from `state` after `worker.steps`, such as a start step
that is added to an `enumerate` index. A saved index could have counted the steps twice. All three were
identical.

## Third round (measured)

A third model ported 30 common scripts in miniature, without reading the worker.

| Version | Identical | Refused | Wrongly refused | Failed | Silently different |
|---|---|---|---|---|---|
| The redesign, first run | 15 | 2 | 10 | 1 | 2 |
| The same, with two test errors corrected | 16 | 1 | 11 | 0 | 2 |

One program had its two stops in different epochs. Another accepted the word `dataset` as the named
cause, which a generic message of `TorchLoader` contains.

The 12 refused programs also ran at `c78ec48`, with a `Loader` in place of a `range`. One was exact
there. The 13 failures were of these kinds:

| Kind | Programs | Values |
|---|---|---|
| A change inside a library object was lost silently, within a documented limit | 2 | A NetworkX graph of 2,000 nodes, a DuckDB table |
| Exact at `c78ec48`, but refused by the replay check | 1 | A step widens a layer, registers a buffer and replaces the optimizer |
| A supported value in `state` was refused | 1 | The loss object of a `HistGradientBoostingRegressor` |
| An unsupported value in `state` was refused by name | 4 | A `Series`, a `DataFrame`, a Halton sampler, a tree with parent links |
| A variable was refused by name, but the program declared no `refusal_names` | 2 | A masked array, agents that refer to each other |
| `TorchLoader` refused without naming the value | 3 | A seeded collator shared with evaluation, a dataset with a buffer and an option in `state`, negatives that the loop resamples |

## After the third round's fixes (measured)

Of all 208 programs, 185 are identical and 23 are refused by name. Nine of the third round's 13
failures became identical. The other four change a masked array, a dataset or a collator outside
`state`, and are refused; three of them were given `refusal_names` afterwards. A pandas table is now
compared by its dtypes, axes and CSV text, because its pickle includes cached properties.

## Fourth round (measured)

A fourth model ported 30 more scripts in miniature, without reading the worker. It chose several for
values that the documentation excludes or omits, so the failure rate is not that of typical jobs.

| Version | Identical | Refused | Wrongly refused | Failed | Silently different |
|---|---|---|---|---|---|
| The redesign, first run | 17 | 1 | 5 | 3 | 4 |
| The same, with one test error corrected | 18 | 1 | 5 | 2 | 4 |

One program read `batch.step` from an item of a `range`. The 8 refused or failed programs also ran at
`c78ec48`, with a `Loader` in place of a `range`. None was exact there. The 11 failures were of these kinds:

| Kind | Programs | Values |
|---|---|---|
| A change outside `state` was lost silently | 3 | A `memoryview`, an XML element, a dict that is its own `__dict__` |
| A placeholder was used without a `UsageError` | 2 | The `repr` of an exception went into the result file; Arrow tables passed to C code caused a `TypeError` |
| `load_state` raised `CorruptionError` for an uninterrupted run | 1 | A frozen dataclass as a dict key |
| A value in `state` was refused at a snapshot | 4 | A `DynamicCache`, a nested `defaultdict`, a layer's activation function, a `date` |
| A value in `state` was refused on resume | 1 | An optimizer and scheduler that each fold creates |

## After the fourth round's fixes (measured)

Of those 11 programs, 8 are identical. The XML element, the exceptions and the Arrow tables are refused
by name. One program also exposed an error in the harness, which took a `range`'s item for the step.
In three runs, which covered 238 of the 238 programs, 211 were identical and 27 were refused by name.

## With the check in place of saved variables

[Only `state` is saved now](checked-variables.md). Each program's code stayed as it was. Its header lists the
names with which a new launch must be refused, and `tests/programs/corrections/` has the edit that moves or
declares them. The corrected program must be identical through all four faults.

| Outcome of the 239 programs | Count | Corrected and identical |
|---|---|---|
| Identical | 109 | |
| Named by the check | 116 | 116 |
| Refused by name by the loader's check, or for a rebound `state` | 6 | 6 |
| Refused by key path, for a hook or class that the loop changes. They have no variable to move. | 5 | |
| Under the stated limit, and silently different | 3 | 3 |

About 30 of the named programs need only a declaration. The limit covers these three, which get no special case:

| Program | Why the check cannot see it |
|---|---|
| `variable_running_hash` | A `hashlib` object exposes no data |
| `variable_duckdb_table_after_loop` | Neither does a DuckDB connection |
| `torch_default_dtype_set_once_late` | The default dtype is PyTorch's own global |

Release 0.2.0 refused the first and saved the other two. The conversion found three faults in the product: a
view of a `bytearray` in `state` was named, a class in a lazily imported submodule became a placeholder, and a
JAX `PyTreeDef` was refused. Some unchanged constants are named because `state` comes to hold a view of them,
such as the index of a pandas Series.
