Status: open

# A read that starts while the leader is silent fails if the job then ends

**Found by** the tester of the stop fixes, a model. `output --follow` started 3 s after the leader was paused, during a `stop`. It printed nothing, and
exited 1 or kept waiting, in 7 of 7 runs. No data is lost.

**Cause.** `keep_readable` sends `read` only after two polls, each of which waits 3 s for the silent leader.

**Why it is open.** No fix was attempted. The first requests could use the client of the renewals.

**Test.** `test_reader_has_a_lease_if_the_job_ends_during_its_first_poll`, which is expected to fail.
