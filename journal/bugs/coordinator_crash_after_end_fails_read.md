# A crash of the coordinator after the job's end failed a read in progress

**Found by** the tester of the cluster fixes, a model. All machines exited 0, and `output --follow` exited 1 after 30 of 100 MB.

**Cause.** A launcher stopped waiting at its first poll without a reader, and a restarted coordinator knows none until the next renewal.

**Fix.** After a poll with a reader, it waits for 3 s without one.

**Test.** `test_wait_outlasts_a_restart_of_the_coordinator`. The tester's script passes.

**Cost.** A job that is being read at its end exits 3 s later.
