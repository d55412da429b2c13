# A kill leaked the job's `SharedMemory`, so each retry raised `FileExistsError`

**Cause.** Python's resource tracker was killed together with the worker's other descendants.

**Fix.** A descendant that ignores or blocks SIGTERM, as the tracker does, gets 2 s to exit after the others are killed.

**Test.** `test_kill_frees_the_shared_memory_of_the_job` in `tests/cluster/faults/test_child_processes.py`.

**Cost.** Any other such descendant delays a recovery by 2 s. SIGKILL to a whole process group or cgroup still leaks the segment.
