# A read that starts while the leader is silent fails if the job then ends

**Found by** the tester of the stop fixes, a model. `output --follow` started 3 s after the leader was paused, during a `stop`. It printed nothing, and
exited 1 or kept waiting, in 7 of 7 runs. No data is lost.

**Cause.** `keep_readable` sends `read` only after two polls, each of which waits 3 s for the silent leader.

**Fix.** The first requests use the client of the renewals, which does not wait for the leader. `output`, `verify`, `export`, `archive` and
`load_state` had also waited for the record first, and now take the lease before that.

**Tests.** `test_reader_has_a_lease_if_the_job_ends_during_its_first_poll` and `test_reader_has_a_lease_before_it_waits_for_the_record`.

**Cost.** Up to four more requests for each read. The fix caused [polling_reader_delays_exit](polling_reader_delays_exit.md).
