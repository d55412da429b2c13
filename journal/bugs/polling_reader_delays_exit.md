# Reads that start after the job's end keep its nodes up

**Found by** the tester of the quorum and archive fixes, a model. With `output` in a loop and a leader that answered 300 ms late, the nodes were up
15 s after the end. The limit is 5 minutes. It is a regression of [late_reader_gets_no_lease](late_reader_gets_no_lease.md), and was in no release.

**Cause.** Only the client decided whether its read had started before the end. It went by a standby's reply, which never shows the end.

**Fix.** A lease names its client. From 3 s after it first reports the end, a coordinator renews only the leases of clients that it knows.

**Tests.** `test_only_a_read_that_started_before_the_end_delays_the_exit` and `test_all_leases_of_a_reader_have_its_client_id`.

**Cost.** A read that starts within those 3 s may delay the exit. One that is cut off from the leader throughout them may not.
