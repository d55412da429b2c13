# A restore of records from a listed variable took quadratic time

- **Found by** the tester of the state's fixes, a model. It is a regression that no release had.
- **Symptom.** 1,750 records that share a table took 11.7 s instead of 0.12 s.
- **Cause.** The test for [other aliases](constant_link_splits_aliases.md) traversed the state for each record.
- **Fix.** One pass over the nodes decides it.
- **Test.** None, since it concerns only time. The tester measured 0.53 s after the fix.
- **Cost.** 21,000 such records take 4.8 s, against 0.64 s in 0.5.0 (one run each, on a loaded machine).
