# Resuming the programs that 0.2.0 interrupted

`experiments/upgraded_programs.py` runs each program of `tests/programs` to a checkpoint under 0.2.0, and resumes it on
this version. A refused one gets its correction, and then every declaration and option that a message offers, whether
or not it is right. The [first trial](known-wrong-results.md#a-trial-of-the-migration) applied only one edit.

## Results (measured)

| Outcome of 239 programs | Before | After |
|---|---|---|
| Identical, unchanged | 102 | 107 |
| Identical with its correction | 50 | 70 |
| Identical with further declarations | 24 | 26 |
| Identical with `--allow-change dataset` | Not tried | 4 |
| Refused by name; before, also a `KeyError` for a moved key | 43 | 26 |
| Different with exit code 0 | 15 | 3 |
| No checkpoint of 0.2.0 | 5 | 3 |

The experiment changed too. Two mixes are now compared with the release's run, because a new job has another order,
and two endless streams start from the release's source. Seven corrections gave a variable both another name and
another object, which no migration can follow; `UPGRADE_EDITS` keeps one of the two.

| Cause | Fix |
|---|---|
| The object moved under another key: `"history": HISTORY`, a tuple of arrays, a distribution's generator | A variable has also moved if a new key holds its initial object |
| A new key that was no scalar was silently removed | It stays. If a step may have deleted it, the resume is refused. |
| New keys replaced a declared coroutine or counter, and silently started at 0 | Refused if a saved variable is dropped while a new key gets no value |
| A `StringIO`, the buffer of a `memoryview`, a `functools.cache`, a global of a module that the loop imported | Restored |
| A moved enumeration member or instance that the loop had rebound was refused | A member is a constant. An instance is refilled unless another variable refers to it. |
| A removed alias of a state key, or a container of the state's objects, was named | Neither holds a value of its own |
| A loader that reads a changing `state` was sought, which left its other variables empty | It is read again if that reaches the saved `state_dict` |

## What remains

| Programs | Why |
|---|---|
| 14 refused | 0.2.0 did not save the value: tables, a typed or masked array, exceptions, a hash, a coroutine |
| 5 refused | The loop changed a hook, class or function, and a checkpoint holds no code |
| 4 refused | The correction changes what the `TorchLoader` reads or holds |
| 3 refused | The correction converts the value: a DuckDB image, a sparse matrix's rows, an `itertools.count`. The message has a counter's position. |
| 2 differ in unused bytes | The tail of an `np.empty` buffer; an SQLite image that was deserialized. The output is identical. |
| 1 differs as declared | An `itertools.count` is declared, and a new field of a moved object counts from 0 |

A temporary such as `loss` still needs a declaration. Dropping each local that is unbound before the loop was rejected: if
the code reads it after the loop, the `NameError` comes when no retained checkpoint has the value.

## Settings beyond the size limits

A snapshot of 0.2.0 has no digests of the initial scalars in a container of over 1,000 items, or after the first 65,536.
A new learning rate there was ignored. It cannot be told from a step's change.

| Option | Result |
|---|---|
| Keep the saved value (before) | A guess |
| Refuse | A job that must edit its code to upgrade, and whose steps change a large list, could never resume |
| Refuse only changed arguments | It misses a rate that is a constant in the code |
| **Refuse by key path until `--allow-change state`** | Only a changed program whose initial entries differ from the saved ones needs it, and only once |

The same option confirms the new keys above. A snapshot of 0.1.0 resumes as in that release.
