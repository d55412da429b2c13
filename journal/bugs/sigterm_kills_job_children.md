Status: open. It is fixed for the time limit of `deploy/slurm.sbatch`, and a general fix was undone.

# SIGTERM to all processes commits nothing new if the steps need child processes

**Found by** the operations tester, a model. Loader and pool processes die, so the step raises or hangs. The job stops at its last
checkpoint or complete set of local snapshots.

**Cause.** Only nodes and workers survive SIGTERM.

**What is fixed.** The Slurm script asks for SIGURG, which programs ignore, and sends SIGTERM only to `stepmark`. On Slurm 22.05, a
job whose steps run a program stopped at its current step, and was requeued. Kubernetes signals only the first process. Slurm's
preemption and systemd's default `KillMode` still signal all.

A stop no longer waits 30 minutes for a `multiprocessing.Pool`. It gives up once the ranks have been idle for three failure timeouts plus
twice the longest stall of an earlier step, and commits the local snapshots. The first version also ended a generation's slow first step,
and a slow step after a held snapshot, which lost the stop's checkpoint in seven simulator tests. Both steps are now exempt.
An unusually long step that waits for another machine still counts as a hang.

**The attempt.** Each `multiprocessing` child blocked SIGTERM, and a thread delivered it unless it came from outside the job and had
reached the agent too. The script held in all three variants. The signals tester, a model, then found five faults in it:

| Script | Effect |
|---|---|
| `child_signal_mask_ignored` | A child that had blocked SIGTERM died, and left a truncated file with exit code 0. |
| `child_reraising_sigterm_never_exits` | A handler's `raise_signal` stayed pending. |
| `child_in_native_code_ignores_sigterm` | The thread never got the GIL. |
| `program_inherits_blocked_sigterm` | `timeout` had no effect under `pool.map(os.system, ...)`. |
| `shared_memory_child_dies_of_sigterm` | The resource tracker unblocked the signal, so the protection ended. |

A second version passed those scripts by wrapping 12 functions of `os`, `signal`, `subprocess` and `multiprocessing`. Native code
could still pass the mask on, and `subprocess`, joblib and `multiprocess` stayed unprotected. The bug costs repeated steps, while the
fix could change a result, so children see signals as in 0.3.0 again. `git log -- src/stepmark/worker/child_signals.py` has both versions.

A native `SA_SIGINFO` handler would need no mask, but Stepmark has no compiled code, and PyTorch replaces the handler in its loader
processes. `SIG_IGN` hangs `terminate()`.

**Test.** `test_child_of_a_step_survives_sigterm_to_all_processes` in `tests/cluster/faults/test_child_processes.py`, which is
expected to fail.
