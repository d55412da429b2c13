Status: open

# A store outage that one rank meets first evicts that rank

**Found by** the second reader of changed tests, a model. With the store down for all machines, one rank reported it and
was evicted as a straggler after the short timeout, because the others had their batch and waited in the collective.

**Cause.** `_is_store_down` counts the machines that report an error, and a waiting rank makes no request.

**Fix.** None. The reports are the same as when only that machine cannot reach the store, which must be evicted. Telling
them apart needs a waiting rank or a spare to probe the store. The scenario's timing had first been moved to avoid the
case; its original timing is back, as an expected failure.

**Test.** `tests/simulation/test_timeline_scenarios.py`: `test_store_outage_that_one_rank_meets_first_is_no_failure`, an
expected failure.

**Cost.** One needless recovery in such an outage. No wrong result.
