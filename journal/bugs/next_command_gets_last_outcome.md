# A machine's next `node` command exited with the outcome of the last one

**Found by** a lead of the fixes' authors, models, and then reproduced. A script on each machine started a second job in a new directory as
soon as the first command had exited. On a machine without a coordinator, that command exited at once with the first job's state and exit code.

**Cause.** Coordinators stay up until the other machines have ended their nodes. To them, a machine's next command looks like a late machine of
the ended launch. Its empty storage node would also get the ended job's record.

**Fix.** A command exits only once no coordinator reports the final state any more, for at most 30 s. If a quorum lasts for 10 s, other machines
serve the job, and the command exits. The coordinators cannot tell the two cases apart, so they are gone before the question arises.

**Test.** `test_next_command_of_a_machine_does_not_get_the_outcome_of_the_last_launch` in `tests/cluster/acceptance/test_job_identity.py`.

**Cost.** By the poll intervals, a command exits up to about a second later, or 4 s after a `stop`. Not measured.
