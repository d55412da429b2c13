# `--dir` of one job read and stopped another

**Found by** the operations tester, a model. `output`, `load_state` and `stop` with a finished job's directory reached
the next job on its ports.

**Cause.** Neither replies nor directories named their job.

**Fix.** `created` holds the job's id; for an older directory, its `control` file does. A client drops the replies of
other jobs, and coordinators drop their commands. `launch.json` has the directory's inode, so a copy of a running local
run is not taken for it.

**Test.** `tests/cluster/acceptance/test_job_identity.py`: `test_directory_does_not_reach_the_next_job_on_its_ports`,
`test_copy_of_a_running_local_job_is_not_that_job`. The script holds.

**Cost.** A command with `--join` makes one more status request before its first order.
