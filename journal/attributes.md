# Attributes that a `state_dict` omits, and changed arguments

## The problem

Release 0.2.0 had two mechanisms. Modules and optimizers stored every attribute, so a resume brought
back the old process's `self.directory = mkdtemp()`. Other objects with `state_dict` relied on the
saving of variables, which is gone. A changed argument reached only the first 65,536 scalars, and none
in a container of over 1,000 items. Each of these was reproduced on the release:

| Input | 0.2.0 | Now |
|---|---|---|
| A counter in a module's `UserDict` of 6,000 objects, after one step | 0 | 1 |
| A `UserDict` in `state` that grows to 6,000 objects | `UsageError` | Saved |
| An unchanged attribute that differs in each process | The old value | The new value |
| `lr` 0.1 to 0.5, in a dict of 2,001 items or beside 70,000 scalars | 0.1 | 0.5 |
| `lr` 0.1 to 0.5, in the second step of a warm-up of four | 0.025 | 0.125 |

## Attributes

Only the last option was built. The others failed on paper.

| Option | Why not |
|---|---|
| Store all attributes, and merge each scalar at the restore | It stores an object's constant token and constant tables. It also mixes two processes' values in a list that was shuffled without a seed, wherever an item happens to keep its position. |
| Mark each unchanged item of each container | It needs a reference to every initial container, which turns [packing](small-objects.md) off. Without those references the result would depend on the size. |
| **Omit each unchanged attribute, and each unchanged field of an instance in it** | Chosen. A changed list or dict is saved whole, at any size. |

An immutable value is compared by identity, and any other by its origin and the generic digest. Once an
attribute has changed or has been restored, it is always saved: a value that equals the second
process's initial one must still reach the third.

- **The tables follow the state's nodes.** Only then is it known whether an instance is also in the
  state, whose export needs all its fields. It also makes `self.state = state` an ordinary alias.
- **A module's constant tensors and generators are still saved.** A projection drawn without a seed
  resumed exactly in 0.2.0, and the weights are trained for it.
- **An object's attributes are refilled after `load_state_dict`.** Before it, a method that extends a
  list would double the list. The second pass builds only the nodes that need it.
- **An object with a file or an iterator gets no assignment.** Restoring `self.index` without the shard
  that it describes gives wrong results. 0.2.0 dropped these changes silently. The snapshot now has
  their digests, and the resume names each attribute that `load_state_dict` has not brought back.
- **A table of names replaces the bytecode analysis** that found PyTorch's private attributes. An
  unknown attribute is saved or named. The whole programs then showed three more entries that are needed: FSDP2's
  state, `torch.compile`'s context, and the averager of local SGD, which is now saved by its fields.

## Changed arguments

A three-way merge needs the old process's initial values. Removing the limits from the flat table of
digests would take 16 bytes a scalar, 32 MB for a million dicts of two items. A snapshot instead holds
a compressed outline of the initial state, computed once: 5.3 MB for those dicts. It also shows changed
lengths, keys and types, so new `MultiStepLR` milestones or a new key of the state are no longer ignored.

A warm-up starts `lr` at 0 for any `--lr`, so the merge saw no conflict. A changed `initial_lr` now is one.

| Way to resolve it | Result |
|---|---|
| Scale the saved rate | Wrong with `eta_min` |
| Step a new scheduler up to the saved step | Wrong if the loop also assigns the rate or passes a metric, which cannot be checked without the old arguments |
| **Recompute the rate of a lone `LambdaLR`** | Exact: it is `base_lr * function(step)`, and `_last_lr` shows that nothing else has set it. This covers the warm-up schedules of `transformers`. |
| **Refuse the others** | The advice, to scale the rate around `optimizer.step()`, has no state and so holds through later resumes |

## Costs

CPU time in ms, measured by [experiments/state_costs.py](experiments/state_costs.py): the range of
three alternating runs on a shared 32-core machine with a load of 22 to 35, so they are noisy. The pause
is `capture` and a copy by one thread, without a background copy. "Now" includes the check of the variables.

| State | Pause, 0.2.0 | Now | Start, 0.2.0 | Now | Resume, 0.2.0 | Now |
|---|---|---|---|---|---|---|
| 300 arrays, 409 MB | 33-55 | 41-47 | 3-5 | 9-14 | 36-57 | 61-64 |
| GPT-2 with Adam, 1,493 MB | 183-201 | 106-188 | 50-95 | 117-132 | 816-1,728 | 835-1,178 |
| A million dicts, 24 MB and now 29 | 368-688 | 345-687 | 721-1,216 | 771-1,358 | 1,068-1,780 | 1,516-2,532 |
| 50,000 dataclass instances | 890-1,538 | 1,039-1,637 | 1,743-2,151 | 2,721-4,417 | 3,083-3,807 | 4,623-6,047 |
| An object with a constant dict of 100,000 lists | 8-10 | 192-314 | 66-87 | 251-409 | 53-60 | 274-450 |

The last row is the price of one generic digest in place of an index of addresses. The job names such an
attribute, and a declaration removes the cost from each snapshot.
