# One machine that died during the first write of `--create` blocked the job

**Found by** the history tester, a model. Four healthy machines waited for the dead one, or for `--accept-bare-majority`.

**Cause.** The founding nodes were unconfirmed until the first commit, which therefore needed all three.

**Fix.** A process that ran before the job's first write cannot hold an old image of that job. The creator says so in its directive, by process id, and
the node reports it until it exits. Any coordinator counts it as confirmed, so the creator's own machine may be the one that dies.

**Test.** `test_founder_that_dies_during_the_first_write_is_not_needed` in `tests/simulation/test_creation_scenarios.py`. The test after it checks that a
restart ends this status. The script holds.

**Cost.** None.
