# Exports of one checkpoint differed if the state had a set of strings

**Found by** the tester of the operator's tools, a model. Three exports gave three contents.

**Cause.** The pickle of a set, and the key path of a `frozenset` key, follow the process's random hash seed.

**Fix.** `export` starts itself again with `PYTHONHASHSEED=0`. Sorting would have changed the key paths in snapshots.

**Test.** `tests/cluster/tools/test_exported_values.py`.

**Cost.** The command's imports run twice.
