# A standby that imported a reverted edit failed the job

**Found by** the recovery tester, a model. The next recovery failed with a digest that no file had any more.

**Cause.** A standby with other fingerprints replaced its worker, and a refused worker never imported again.

**Fix.** Such a standby is discarded. An agent that the launch refuses imports again in each generation, during which
the leader waits, and after 6, 12, 30 and then every 120 failure timeouts.

**Test.** `tests/cluster/acceptance/test_stale_standby.py`, and `test_refused_spare_imports_the_job_again` in the
simulator. The script holds.

**Cost.** That recovery waits for an import. A job whose files really differ fails one import and one failure timeout
later.
