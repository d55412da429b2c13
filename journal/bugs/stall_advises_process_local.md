# One stall makes a rank advise `process_local` for a trivial variable

**Found by** the tester of large fleets, a model.

**Symptom.** A run of 480 ranks printed eight warnings such as `each snapshot takes 0.03 s to check that Worker is unchanged`. A variable that
is listed on that advice is no longer checked.

**Cause.** One sample of the thread's CPU time counted, and a guest charges steal time to the running thread.

**Fix.** A variable, an attribute or a mapped file must be slow in every snapshot, and in at least three. The warning gives the least time.
The first fix took any three consecutive ones, and the script, whose stalls recur, failed again on a loaded machine.

**Cost.** The advice comes two snapshots later.

**Test.** `test_one_stall_does_not_advise_a_declaration` in `tests/unit/state/test_unverified_variables.py`.
