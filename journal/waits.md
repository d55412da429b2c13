# Waits

Every wait has a deadline, or waits for something outside and shows as `waiting` with its cause. This list was made by reading the
code. T is `--failure-timeout`, 5 s by default. After SIGTERM, a launcher exits once the state has been `waiting` for 3 T.

## Coordinator

| Wait | What ends it |
|---|---|
| A quorum, for an election or a write | `waiting`, with the missing nodes. A disk that hangs for 4 T gets a `disk_error`. |
| A quorum's answer before a command's reply | 0.8 s, then the reply claims no quorum |
| Enough agents that can run the job; a quarantine | `waiting` |
| A prestarted process's set-up, once its agent has a rank | Three usual set-ups and 2 T, and then a new process |
| The agents' imports | `waiting` after 12 T, and the agent's deadline |
| The next attempt at a failed step | Its delay, shown as `waiting` |
| The local snapshots of a restarting agent; their commit | 4 T; at least 4 T, and [at most three rollbacks](local-snapshots.md#when-to-abandon-the-commit) |
| An adoption, with its rewrites and its second try | The same as that commit |
| A silent agent | T, or the stall timeout if its kernel answers |
| A rank that does not join | 4 T |
| A restore | `waiting` while a download fails. After 4 T the rank moves to a spare, if its part is readable. |
| A straggler | The stall timeout: at least 2 T, 10 minutes more while it computes, 5 minutes before its first step |
| All ranks, or the code after the loop | 30 minutes, times 4 for each repeat |
| Ranks that all wait for each other | 2 T, or 8 T in an external collective |
| The dataset's store | `waiting`. One machine without it is replaced after 12 T. |
| The spares' file listings | 2 T |
| Uploads | 4 T without progress, doubled for each abort |
| The snapshot of a rank that still works, and the reference step | The ranks' timeouts. In a stop, the reference gets one step and 4 T. |
| The holders' confirmations | 2 T without a read |
| A commit that a stop, a drain or the ranks need | `waiting` without enough failure domains, or after three aborts |
| The code after the loop, in a stop or drain | T |
| A repair | 6 T without progress, then another agent. `status` has the error. |
| The data of a draining machine | `drain_error`, and the command's `--timeout` |
| The import of an archive | Shown as `starting` with the error. Damage fails the job, and a stop ends it. |
| An archive task; the last copy | 60 s without progress, doubled for each failure; `waiting`, and `--archive-timeout` |

## Agent

| Wait | What ends it |
|---|---|
| The job's import | 5 minutes without CPU use or 30 in all, times 4 for each repeat |
| A stopped worker without a rank | T |
| A worker that has closed its socket | 1 s, then SIGKILL |
| A killed worker or orphan that does not exit | The coordinator's timeout for the rank's first step, which names the rank |
| A storage node's answer | T at first, and up to 64 T after timeouts. A restore retries, and reports its error. |
| The worker's exit handlers at the job's end | 5 s |
| The launcher's pipe for prints | The reader of the command's standard output. The rank is then a straggler. |

## Worker

A worker has no deadlines of its own. The agent kills it when its generation ends.

| Wait | What ends it |
|---|---|
| An assignment, a restored part, a file list | The coordinator's waits above |
| A peer's connection or collective | The timeouts for stragglers and links. The progress page names the peer. |
| A permit or a commit at a stop, a milestone, the end or the output limit | The coordinator's wait for that commit |
| A permit for a requested checkpoint | 1 s |
| The dataset's store | Retries without end, shown as `waiting` |
| A background copy or digest | It counts as part of the step. |
| The next generation, after a failure or the function's return | The coordinator's diagnosis |

## Launcher

| Wait | What ends it |
|---|---|
| A port; another host's lease | 10 s each |
| A coordinator's answer | `waiting` after T. After a pause, 120 s of refused connections. |
| The stop or drain after SIGTERM | 3 T of `waiting`, of `drain_error` or without a leader. After the job's end, separate periods add up. |
| A stopped node | 120 s, then SIGKILL |
| Readers at the job's end; the other machines | 5 minutes or SIGTERM; 30 s |
| The nodes' exit; their exit after SIGKILL | 6 s; 30 s, then it leaves them behind |
| The reader of standard output and error | 5 s after SIGTERM or Ctrl-C |
| Serving | SIGTERM |

## What was considered and left

- A stop waits for the ranks' 30 minutes if they all hang while using a CPU, or in a generation's first step.
  [Idle ranks](bugs/sigterm_kills_job_children.md) have a shorter limit.
- A launcher whose run directory hangs blocks in the kernel, where no deadline applies. It has no test, which would need a
  file system that hangs.
