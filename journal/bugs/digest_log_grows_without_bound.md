# The replay check's log grew for as long as nothing committed

**Found by** the recovery tester, a model: 118 MiB in 69 s, with a full disk and 5,400 steps a second.

**Cause.** The log has an entry for each uncommitted step, and only output throttled the steps.

**Fix.** A million uncommitted steps throttle them too. Dropping entries would leave repeated steps unchecked.

**Test.** `tests/simulation/test_output_limit_scenarios.py`. **Cost.** A job pauses there, at about 300 MiB, until a commit.
