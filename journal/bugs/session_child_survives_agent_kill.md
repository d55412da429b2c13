# A child in its own session survived its agent

**Found by** the recovery tester, a model. The old helper held a lock, so the job failed.

**Cause.** The launcher killed only the agent's process group.

**Fix.** `protocol/descendants.py`. Each agent sets its soft `RLIMIT_LOCKS` to a random tag, and the launcher kills the processes
with that tag when the agent has exited, also at the job's end.

| Option | Verdict |
|---|---|
| The launcher as a subreaper | It cannot tell whose orphan it has adopted, and it may have other children, such as a `tee`. |
| A tag in the environment | `env={}` and `setproctitle` remove it. |
| A cgroup | It needs a delegation that most users lack. |
| A further process above each agent | It costs an interpreter for each rank. |
| An unused resource limit | Chosen. It is inherited, and one system call reads it. A finite hard limit (`ulimit -x`) disables it. |

**Test.** `tests/cluster/faults/test_child_processes.py`. The script holds.

**Cost.** One system call for each process of the machine when an agent exits. A daemon that the job starts now ends with the job.
