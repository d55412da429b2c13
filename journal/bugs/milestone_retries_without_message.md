# A job restarted at a milestone without end, and its status showed no problem

**Found by** the recovery tester, a model. With a full disk, the job repeated 100 steps every 6 s, and 0 of 29 statuses had a message.

**Cause.** An aborted milestone starts a generation, and the abort's reason and retry delay ended with the old one.

**Fix.** The next generation takes over both, as it did the count of aborts. The message stays until a checkpoint commits.

**Test.** `test_status_keeps_the_reason_while_a_milestone_is_repeated` in the simulator fails without it. The script holds.

**Cost.** The first permit after such a restart comes up to 10 s later.
