# An extended schedule whose length was a NumPy scalar stayed at rate 0

**Found by** the schedule tester, a model.

**Symptom.** With `T_max=np.ceil(...)`, all added steps of an extended job had rate 0, and it exited with code 0.

**Cause.** The resume read the saved length from an outline, which has only the digest of a NumPy scalar.

**Fix.** The resume decodes the scalar that has this digest.

**Test.** The `numpy` cases of `test_extended_schedule_has_the_rates_of_its_new_length`.

**Cost.** An outline hashes each NumPy scalar twice.
