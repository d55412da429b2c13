Status: fixed

# A step's dict stored a secret key, and lost the identity of a NaN

**Found by** the state tester, a model.

**Symptom.** `usage = {os.environ["API_KEY"]: 3}` in a step put the key into the fragments. After a resume, `math.nan in scores` was false, and the job exited 0.
No release had either bug.

**Cause.** The [small values of a step](late_change_fails_first_recovery.md) exclude text only as a value. Their encoding is that of a broadcast, which has no named NaNs.

**Fix.** A dict is not kept if a key has 16 or more characters, the length from which an attribute's text may be a secret, unless it consists of lowercase words.
`math.nan` and `numpy.nan` are stored by name, as in `state`.

**Test.** `tests/unit/state/test_step_values.py`. **Cost.** A local dict with another long key raises `NameError` after a resume, as in 0.5.0.
