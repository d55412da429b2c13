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
| A program that the child executes inherits the mask. | `subprocess` and the `os` functions unblock the signal around the call. They are wrapped before the job's import, and under the names that pickle uses. |
| The thread needs the GIL, which native code may hold for good. | `os.kill`, which `terminate()` and psutil call, sends SIGKILL after 0.5 s to a filtering child without a handler. |
| The child installs a handler, changes its mask or raises SIGTERM. | The filter ends, so the child behaves as in plain Python. The resource tracker's change of the mask does not count. |
| PyTorch's handler exits with code 0 only if the parent is the sender. | The thread does so in its place. |

The first version forwarded the signal to the child's own handler, and wrapped functions only in the child. The signals tester, a
model, showed five faults in it: `child_reraising_sigterm_never_exits`, `child_signal_mask_ignored`,
`child_in_native_code_ignores_sigterm`, `program_inherits_blocked_sigterm` and `shared_memory_child_dies_of_sigterm`. Each is now a
case of the unit test, and their scripts hold. A native `SA_SIGINFO` handler would need no mask, but Stepmark has no compiled code.

**Remaining case.** A program that `subprocess`, joblib or the `multiprocess` package starts dies of a SIGTERM that reaches it. Stepmark cannot change that
without breaking `terminate()` for those programs.

**Tests.** `tests/cluster/faults/test_child_processes.py`, and `tests/unit/worker/test_child_signals.py` for the traps. The
script holds, also with `--pool` and `--executor`.

**Cost.** One thread in each child. A SIGTERM from outside to one child alone takes effect 2 s later. It also waits for the
child's GIL. A program that native code starts in a child inherits the mask.
