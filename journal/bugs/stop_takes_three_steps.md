# A stop took almost three steps if the collective came first

**Found by** the recovery tester, a model: 29 s with steps of 10 s.

**Cause.** The hold reaches the ranks only with a collective. A request after the step's last one waited for the next step's.

**Fix.** A rank that worked for over 1 s after its last collective sets a control bit in the next step, which then ends with a
barrier. A barrier in every step would cost short steps a round trip, and a commit without the reference step would be unverified.

**Remaining cases.** The first such step of a generation has no barrier. An upload in progress, and up to four verified steps
after a recovery, come before the two steps. `docs/operations.md` says so.

**Test.** `tests/simulation/test_stop_scenarios.py`. The script holds: 19 s.

**Cost.** One barrier in such steps. If the work before and after the collective is slowest on different ranks, the two delays
now add up. Not measured.
