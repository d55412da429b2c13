# Save the loop's variables, check them, or do nothing

## Problem

Release 0.2.0 [saved every variable that the loop changed](saved-variables.md). Of 48 programs that keep
their results in `state`, many of them written to probe this, 19 failed, and `save_variables=False` fixed
15 of the 16 failed resumes. A reader got its shard index back without its open file and trained on other
data. A token in a header dict was written into an archive in plain text. A constant mesh of 10,000
objects took 11.8 GB. Changes were also lost above thresholds: 257 generators, or a string after row 256.

The cause is not a missing case. `index = 3` is progress in one program and describes an open file in
another, and the two have the same bytecode.

## Options

The counts of the last three rows are from a prototype's logs of 329 programs.

| Option | Silently different | Correct, but needs a declaration | Other results |
|---|---|---|---|
| Save all (0.2.0) | Not counted on the 329; 19 of 48 other programs failed, some silently | None | Stores secrets. About 1,600 lines, with writes to CPython's frames and tuples. |
| Do nothing | 97 | None | |
| Compare only after a resume | Missed a buffer that was flushed in the compared step | 36 | |
| **Compare at each snapshot** | 13, of which the final rules cover 10 | 78 | 114 identical, 109 wrong and named, 13 refused by other checks, 2 crashed |

A declaration costs one line, and a silent difference costs the run, so the last row won.
[programs.md](programs.md) has the results of the finished check on `tests/programs`.

## Decisions inside the check

| Question | Rejected | Chosen |
|---|---|---|
| The unit of a name | Only whole variables: declaring `self` for its timer hides `self.best`. Every path: a linked list has a million. | A variable, or one attribute of a plain instance or class |
| Two variables that reach one changed object | Naming only the first: a leftover `for layer in layers` is declared as a temporary, and then hides changes to `layers[-1]` | Both are named |
| An initial array that the state drops, as in `state["w"] = state["w"] + w0` | Identity alone misses a change in place before the drop. Naming it asks a declaration of most NumPy and JAX jobs. | A second digest of its contents at the start |
| `state["row"] = grid[3]` in the loop | Contents alone: the two are still equal at the snapshot, and a restore separates them | The digest counts objects and memory that are shared with new objects of the state |
| Python objects | Their fields: a `Path` caches its text, so every job would name it | The pickle protocol, then `gc.get_referents`. The job's own classes by their fields, because their `__getstate__` may omit one. |
| Mapped files | Hashing those below 16 MiB, as before: a threshold between seen and unseen | Never read, like other files |
| Clock readings | A token for any float in a clock's range: the clock overtakes a constant, whose digest then changes | Only a variable that held a reading at the start and holds one now |
| A variable that changes back | Naming it only while it differs: the trial restore could miss a buffer | It stays named, and is not hashed again |

## Wrong guesses

- **An object of the state is always refilled.** After `log.resize(599)` the restore gives the key a new
  array, and the variable kept the initial one with no name reported. A resume now names each variable that
  reaches an initial object which the restore replaced.
- **Comparing the variables that exist is enough.** A deleted attribute has no entry to compare.
- **A loop over the objects is fast enough.** A million dicts took 5.0 to 6.5 s. Reading each level of the
  traversal with `map` and `chain` takes 2.2 s.

## Costs

From `experiments/variable_costs.py` on 32 cores with a load average of about 30. Each cell is the range of
three alternating runs' medians, in ms for each snapshot. The starred cells are one run, after the change of
the traversal.

| Beside the state | 0.2.0 | The check |
|---|---|---|
| Nothing, with a state of 25 arrays | 1.4-1.6 | 0.9-1.7 |
| A DataFrame of 5 million rows | 98-137 | 13-21 |
| A trie of 50,000 words | 4,600-6,200 | 1,100* |
| An array of 400 MB | 5-6 | 19-25 |
| A frozen model of 400 MB | 22-42 | 46-90 |
| A dict of 50,000 pairs | 2-6 | 84* |
| A list of a million dicts | 110-170 | 2,200* |

Plain containers got much slower. 0.2.0 compared their items' addresses, for which it kept every item alive,
and asked the kernel about writes to arrays. Both were further mechanisms with thresholds. A constant that
takes over 20 ms is now named once, and costs nothing when declared. Starting the loop takes about 45 ms
more with PyTorch imported, for the search of the heap for wrappers and the list of the job's modules.
