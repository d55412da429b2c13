# Running the set-up ahead

## Problem

Every generation calls the job's function in a new process. With 60 s of set-up, each kill, lost machine and drain stalled the job
for 60 s more, and with 20 s of it and frequent faults, goodput fell from 73% to 0.5%. [A fork](standby-or-fork.md) or a reused
process would avoid that, but neither gives a generation the state of a cold start.

## Decision

A standby calls the function with a *forecast*: the worker count, the versions of the input rules and, except in a spare, the rank.
It has no `Session`, which owns the listener, the progress page and the output. So nothing in it can step, emit or reach a peer.
The first use of the session blocks until the assignment.

| Question | Choice | Rejected |
|---|---|---|
| Who compares the forecast with the assignment? | The agent's state machine. It sends the assignment only to a process that waits for one. Errors, exits and hangs before then are no failures of the job, an unfinished set-up survives further elections, and the simulator runs the same code. | The process. Its exit after a mismatch would look like a failure, and a second fault would kill a set-up that was nearly done. |
| Has a standby read its rank? | Always. Ranks seldom change agents. | Tracking reads, which misses native code and child processes. |
| How does a spare wait for its rank? | `os.environ` blocks on the value. An audit hook blocks the start of a program. Native code finds `unassigned`. | Leaving `RANK` unset: `get("RANK", 0)` in a child would silently be wrong. |
| `init_process_group` in a spare | PyTorch gets rank 0 during the call, and the group's virtual `getRank` blocks afterwards. | Blocking in the call, which precedes most set-up. |
| File datasets | Indexing is a collective, so it waits. No file list is read early. | Opening them as module-level code does. Their fingerprints differ there. |
| Other files and late imports | The audit hook notes the inode, size and mtime of each file that is opened for reading. | Comparing the module-level code with the disk. After an edit, that would discard the only process that has the launch's code. |
| A fork | It waits. | A child that outlives the set-up could never get the assignment. |
| A hang | Three times the longest measured set-up, which the leader tells the spares. | CPU idleness, which a download shows too. Discarding every unfinished set-up, which loses most under frequent faults. |
| Memory | The standby is admitted against the rank's projected peak, and counts as used but reclaimable. | Adding it to the peak: a job without spares would wait for a machine while its standbys held the memory that a second rank needs. |
| Without the option | The set-up starts when the leader asks for the local snapshots, since every old worker has then been killed. | Starting at the worker's death. The election takes tens of milliseconds, and the job may be ending or moving that rank. |

The first version compared ctime. In the DDP experiment, a hard link that something else made to a file of PyTorch changed it, both
standbys were discarded, and one kill stalled the job for 94.6 s.

The simulator's first run discarded every standby. Its snapshots had no input fingerprint, which means version 1 of the rules, while a
standby that starts before the first commit assumes the latest. The comparison was right, and the model was changed.
