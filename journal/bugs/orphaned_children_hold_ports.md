# After SIGKILL to the launcher, the job's children kept the machine's port

**Found by** the operations tester, a model, with a forked pool.

**Cause.** The kernel killed agents and workers with the launcher, so nothing was left to kill their children.

**Fix.** An agent's parent-death signal is SIGCONT, which also wakes a stopped process. Its handler kills all
[descendants](session_child_survives_agent_kill.md), and then the agent. A forked child also closes the agent's listening socket.

If the launcher and the agent are killed together, a watchdog kills the children (`launch/watchdog.py`). It is a shell that waits on a pipe of the
launcher. `MADV_DONTFORK` would only free the buffers, and is unsafe, since a child's `mmap` object may later unmap a reused address.

**Test.** `tests/cluster/faults/test_child_processes.py`. The script holds, also with `--sighup`.

**Cost.** An agent outlives its launcher by one scan of `/proc`. Each launcher has one idle shell. An image without `/bin/sh` has no watchdog.
