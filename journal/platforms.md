# Interpreters and library releases

## CPython's object layout

**Problem.** The wheel installs on any Python from 3.11, and three places relied on CPython's internals
without a version check. `state/memory/interpreter.py` now lists the verified builds. The set and array tests
pass on 3.11, 3.12, 3.13, 3.14 and 3.15.

| Use | On another interpreter |
|---|---|
| Reading and writing a set's hash table | The set is refused by name, at a snapshot and at a restore. Readers get its members. |
| Reading an array's `data` field | `array.ctypes.data` |
| Reference counts, to find the unshared rows of a large list | Every row counts as shared, so lists and dicts are not packed |

Rejected for sets:

- **Adding the members again**, and comparing the order of iteration. The slots of removed members and the
  position of `pop` are invisible, and change the order only later, so this passes what it cannot check.
- **Probing the layout at start-up.** A probe reads through pointers at assumed offsets, and shows nothing about
  which allocator or lock a table needs.
- **An upper bound in `requires-python`.** It excludes the many jobs without a set, and no free-threaded build.

On free-threaded 3.14, safetensors 0.8 has no wheel. With an empty module in its place, `stepmark check` found a
job with arrays and aliases identical, refused a set in `state`, and named `enumerate`.

## Python 3.15

Every dependency installs, but the locked NumPy 2.4.6, SciPy 1.17.1, jaxlib 0.10.2 and PyTorch 2.13 have no wheels
for 3.15. The first that do are 2.5.2, 1.18.1, 0.11.1 and 2.15. `requirements-3.15.txt` pins the newest releases,
which are what a user of 3.15 gets. PyTorch 2.16 on 3.15 has no `torch.jit.trace`, so that one test is skipped.
