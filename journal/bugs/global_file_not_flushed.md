# A finished job left a file empty that a module global held

**Found by** the tester of known client faults, a model. Code after the loop wrote to a file in a global and did not close it.
Plain Python wrote `45`; the worker exited 0 and left the file empty.

**Cause.** The interpreter frees a module's globals through a garbage collection. The worker had frozen them, and daemon threads
still referred to the job's function.

**Tried first.** `gc.unfreeze()`, and threads that do not refer to the session. That fixed the script, but not a job with
PyTorch's process group, which keeps the session alive, nor a `gzip` file, whose layers the collector closed in the wrong order.

**Fix.** `worker/finalization.py` releases the attributes of the job's modules and of their classes, newest first and data before
code. It runs after the last exit handler, which may still need them.

**Test.** `tests/cluster/acceptance/test_open_files.py`: a global, a class attribute and a `gzip` file, with and without PyTorch.
The script holds.

**Cost.** None during the steps. A worker still has 5 s to exit.
