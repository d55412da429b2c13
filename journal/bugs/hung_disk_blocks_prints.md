# One hung disk stops a job without spares for good, if its ranks print

**Found by** the tester of the core, a model.

**Trigger.** 4 machines, 4 ranks, `--checkpoint-seconds 15`. Each step prints 1,000 bytes. One machine's file system is frozen. The job's own code
never touches that disk.

**Symptom.** The storage node is named and loses its vote, as promised. The rank blocks in `print` after 64 KiB, is evicted as a straggler, gets the
same agent again, and blocks at the same step. Each timeout is 4 times the last (10, 10, 40, 160 s, ...). At most the few steps whose prints fit the pipe commit in each generation. `status` says `running`,
`waiting for rank 3`. No extra agent starts. With a spare, the hung disk costs a rollback.

**Cause.** 1. `agent/worker_process.py:_copy_log` writes the log files in the thread that drains the worker's pipe, so a blocked log write blocks the
worker. Errors are handled, stalls are not. 2. `recovery/attribution.py:list_quarantines` counts only `RETRIED_CAUSES` towards `is_blocking`. A
machine whose rank is a straggler each time is quarantined, but never loses that rank to an extra agent. (By reading, the same holds for a job that
writes its own file to that disk.)

**Fix.** One thread of the agent writes the logs. A print waits for it as before, unless a write has taken 1 s. Up to 16 MiB then wait in memory, and
later lines reach only the command's output. The log names the gap.

**Test.** `test_prints_go_on_while_the_log_hangs_and_the_log_names_its_gap`. The script holds.

**Cost.** One handover between threads for each read of the pipe.

**Left.** The second cause, which needs a job that itself writes to the hung disk. It was found only by reading.
