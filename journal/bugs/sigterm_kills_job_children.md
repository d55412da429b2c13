# SIGTERM to all processes committed nothing if the job had child processes

**Found by** the operations tester, a model. Loader and pool processes died, so the step raised or hung, and all steps since
the last checkpoint were lost.

**Cause.** Only nodes and workers survived SIGTERM.

**Fix.** `worker/child_signals.py`. A `multiprocessing` child of any start method blocks SIGTERM. A thread reads the sender,
and delivers the signal unless it came from outside the job and reached the agent within 2 s. `deploy/slurm.sbatch` asks for
SIGURG, which other programs ignore, and sends SIGTERM only to `stepmark`.

| Trap | Answer |
|---|---|
| `SIG_IGN` or an empty handler | PyTorch replaces it, and `terminate()` would hang. |
| A program that the child executes inherits the mask. | `subprocess` and the `os` functions unblock the signal around the call. |
| The thread needs the GIL, which native code may hold for good. | `terminate()` sends SIGKILL after 0.5 s to a child without a handler. |
| The child's own Python handler runs only once the main thread wakes. | The thread sends it SIGURG. |
| PyTorch's handler exits with code 0 only if the parent is the sender. | The thread does so in its place. |

**Remaining case.** A program that `subprocess` or joblib starts dies of a SIGTERM that reaches it. Stepmark cannot change that
without breaking `terminate()` for those programs.

**Tests.** `tests/cluster/faults/test_child_processes.py`, and `tests/unit/worker/test_child_signals.py` for the traps. The
script holds, also with `--pool` and `--executor`.

**Cost.** One thread in each child. A SIGTERM from outside to one child alone takes effect 2 s later. `os.kill` with SIGTERM
waits for the GIL of its target.
