# A store outage of 30 minutes rolled a waiting job back

**Found by** the tester of known client faults, a model. After 1,802 s the job lost six steps and blamed a healthy rank.

**Cause.** The limit for a hang of all ranks counted the time in which they waited for the store.

**Fix.** It counts from the last report of a store error. A single rank that others wait for is still replaced as before.

**Test.** `test_store_outage_outlasts_the_limit_for_a_hang_of_all_ranks` in `tests/simulation/test_bad_machine_scenarios.py`.
The script holds.

**Cost.** None.
