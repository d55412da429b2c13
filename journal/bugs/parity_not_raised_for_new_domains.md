# A job that reached five domains at a resume kept one parity fragment

**Found by** the storage tester, a model. The loss of two of the five racks destroyed both checkpoints.

**Cause.** Parity was chosen only during a change of voters.

**Fix.** The leader raises it whenever a running job has five domains of healthy nodes that are not draining.

**Test.** `test_parity_rises_when_a_resume_has_five_domains` in `tests/simulation/test_voter_scenarios.py`. The script holds.

**Cost.** The retained objects are stored again once; not measured.
