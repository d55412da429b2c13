# A SIGTERM handler that called `sys.exit(0)` finished the job without its result

**Cause.** The worker took the exit for the end of the job's function. Inside the loop, that failed the job.

**Fix.** The worker wraps the handlers that the job passes to `signal.signal`. If the function returns or exits after one has handled
SIGTERM, SIGINT or SIGHUP, or has raised `SystemExit`, the worker ends by SIGTERM, which causes a recovery or a stop.
`signal.set_wakeup_fd` was rejected, because asyncio replaces it.

**Test.** `test_sigterm_handler_of_the_job_neither_finishes_nor_fails_it` in `tests/cluster/faults/test_child_processes.py`.

**Cost.** After a handler that only logs such a signal, the code after the loop runs once more. A handler that exits inside the loop
prevents the stop's checkpoint.
