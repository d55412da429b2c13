# In the simulator, a store outage that one rank met first evicted that rank

**Found by** the second reader of changed tests, a model. With the store down for all machines, one rank reported it and
was evicted, because the others had their batch and waited in the collective. The scenario's timing had first been moved to
avoid the case.

**Cause.** The simulator's worker lacked what the real one has: a rank that waits for a peer probes the store
(`worker/store_outages.py`). `test_ranks_that_wait_for_the_only_reader_report_the_outage_too` shows that on real processes.

**Fix.** The model probes too, after the longest delay of the real probe. The product is unchanged.

**Test.** `test_store_outage_that_one_rank_meets_first_is_no_failure`, and `test_store_outage_is_lost_time_and_no_failure` with
its original timing, in `tests/simulation/test_timeline_scenarios.py`. Both pass.
