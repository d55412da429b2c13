# A slow reader lost the job's last prints

**Found by** the operations tester, a model: 900 of 2,000 lines reached standard output, and 1,500 the log.

**Cause.** The agent and the launcher waited 5 s and 1 s for pipes that the reader had blocked.

**Fix.** The launcher buffers 64 MiB, and without a limit once the job has ended. It waits for the reader after its nodes have
exited, for only 5 s after SIGTERM or Ctrl-C. Status lines have their own thread, so a paused reader does not stop the supervision
of the nodes. The agent writes the log first, and opens it once for each read.

The signals tester, a model, then showed that a paused reader of standard error kept the command from exiting after SIGTERM
(`paused_reader_blocks_exit_after_sigterm`). Writes now give up on a stream that is blocked for 5 s after the signal.

**Test.** `tests/cluster/tools/test_standard_streams.py`, also with `O_NONBLOCK`, which dropped lines. The script holds.

**Cost.** Up to 64 MiB in the launcher.
