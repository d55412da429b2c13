# After Ctrl-Z, the ranks wrote into the next job's logs

**Found by** the tester of the guards, a model. 66 of the new job's 86 log lines came from the deleted job.

**Cause.** Agents and coordinators open their logs by path, and only the launcher checked the lease.

**Fix.** The lease's holder keeps an empty file with its id in `lease/`. A node writes logs and events only while that exists. A job id would not do, because a rank prints before it knows one.
Forwarding SIGTSTP would miss SIGSTOP, and a periodic check would leave a second in which lines mix.

**Cost.** One `stat` for each write. For up to 1 s after a wipe, lines reach only the terminal.

**Test.** `test_suspended_job_leaves_the_next_one_in_its_directory_alone` in `tests/cluster/acceptance/test_job_identity.py`.
