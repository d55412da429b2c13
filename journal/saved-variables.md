# A restore by origins, and saved variables

The restore by origins is still in use. The saving of variables was released in 0.2.0 and then
[replaced by a check](checked-variables.md).

## Problem

`state["w"] = state["w"] + initial` and `state["w"] = w = w + 1` start from the same objects and need
opposite restores. The first design told them apart by reference counts. It gave 441 for 41 when the
entry was `initial.ravel()`, failed on Python 3.14's borrowed references, and lost every running loss,
token buffer and `enumerate` index outside `state`, all with exit code 0.

## Design

Each object that exists before the first step is named by the path at which it is found, its *origin*.
A node with an origin is refilled into the new process's object of that name; any other node gets a new
object. That is right only if rebound variables are restored too, so a baseline records what the live
variables reach at the request for the first batch, and a snapshot holds the differences.

| Question | Rejected | Chosen |
|---|---|---|
| Unit of saving | Whole variables: `self` holds a counter and a dataset | One assignment for each changed field. A value derived from the process stays new at any depth. |
| When to name objects | Only at the first batch: a state that views a variable's array needs it inside `worker.steps` | Both times |
| Identity of an ndarray | A weak reference: NumPy refuses `resize`. A strong one: keeps 400 MB of a rebound state. | Its id and address. A false match needs the initial array to be dead, so it is harmless. |
| Finding `enumerate` | `gc.get_referrers`: scans the heap, and misses an outer `for epoch in range(n)` | The frames' value stacks, at slots computed from the bytecode. Tested on 3.11 to 3.14. |
| Detecting writes to an array | A tensor's `_version`: `p.data.mul_()` bypasses it. Bytecode: `row = table[i]; row += 1`. | A digest, skipped while the kernel reports no write |
| Detecting changes in 1M dicts | Hashing a pickle: 919 ms | Hashing the addresses from `gc.get_referents`: 305 ms, and 1.6 s in place of 0.9 s at the start |
| Changed hooks and classes | Refusing the snapshot: stops a job that never resumes | A warning at the snapshot, and a refusal after the resume's first step, which may install the hook again |
| Changes inside a library object | A placeholder when its pickle changes: refuses every object with a cache. `__reduce_ex__`: a checkpoint could then call anything. | Its attributes are compared like those of the job's objects, unless it reaches a resource. If one change cannot be saved, none is, with a warning. |
| Changes inside C data | A digest for each type: every round of programs found another type | A digest of its pickle, up to 16 MiB, and a placeholder if that changes. A `memoryview` links to its exporter. |
| An unsaved value over `None` | Always created again: the best candidate of a search came back as `None` | Created again only if a test of that variable, or of a flag, decides the assignment. Otherwise a placeholder. |
| A module that a step imports | Restoring all its globals: an edited constant got its old value. Restoring the changed ones: the import may draw random numbers. | All are saved. The unchanged ones are restored unless code or arguments changed. |
| Cycles | A refusal: trees have parent links | A node that names its ancestor, which a restore allocates early and fills later |
| pandas values and compiled parts of estimators | Arrow: loses an index's frequency. A pickle: its bytes depend on caches, so digests would differ. | The result of `__reduce_ex__` as nodes, with a fixed pattern of allowed constructors |

## Wrong guesses

- **Restoring more is always safer.** `start = state["step"]` followed by `enumerate(batches)` was exact,
  and counted twice once the index continued. A variable that is computed from the state between
  `worker.steps` and the loop is now saved too.
- **A flag is data.** `if not is_open: log = open(...); is_open = True` crashed with the flag restored and
  the file not. A flag that guards the creation of an unsaved value is left out.
- **Such flags can be inferred.** Independent programs found ten that were exact with no variable restored
  and broke with all restored. Saving the side effect fixed some (library settings, in-memory SQLite), and
  bytecode patterns fixed others (handlers, hooks, profilers, rotated files). An index of temporary files
  looks like any other dict, so `save_variables=False` exists.
- **Only the state's own entries are replaced.** A restore loads `model[2] = new_head` into the initial
  submodule. The replaced one kept its origin, so the variables then overwrote that object with the old
  fields. A replacement now takes over the origin.
- **Advancing a `range` is enough.** `zip(range(n), batches)` has taken its first item before the restore
  runs. That item is replaced in `zip`'s pending tuple.
- **`xxh3_64(data)` releases the GIL.** Only `update` does. With the constructor, 400 MB took 21 ms on 4
  threads; with `update`, 9 ms. One thread takes 16 ms, like one plain XXH3 call.

## Costs

All figures are from `experiments/variable_costs.py` on 32 cores with a load average of about 45. The
variables add 0.8 ms and 307 bytes to a snapshot of 400 MB. Digests of 10,000 tensors take 100 ms, nearly
half of it to read the tensors' properties.

The package grew. Deleting the reference counts removed about 350 lines, and the variables, iterators,
callables and the migration added more than 1,500. Library objects and guards added about 450 more. One
codec table in place of three sets of branches, and one rule for installed code, saved no lines: the
branches were short, and the table needs its own types.
