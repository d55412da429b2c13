# A staggered restart of all `node` commands ended the new command on some machines

**Found by** the voters tester, a model. Machines without a coordinator got SIGTERM first and restarted at once. Their new commands exited 75 with the
last launch's outcome, and the others then waited for a quorum.

**Cause.** After SIGTERM, a command skipped the wait for the ended launch's coordinators (next_command_gets_last_outcome.md).

**Fix.** That exception is deleted.

**Test.** The `True` case of `test_next_command_of_a_machine_does_not_get_the_outcome_of_the_last_launch` in
`tests/cluster/acceptance/test_job_identity.py`. The script holds.

**Cost.** After SIGTERM, a machine without a coordinator exits as late as those with one, which is about 4 s after the stop, or after 10 s if other machines
serve the job. Its nodes have ended by then, so SIGKILL loses nothing. Not measured.
