Status: fixed

# Computed names of attributes or metrics caused a trial restore after each delay

**Found by** the state tester, a model.

**Symptom.** A job whose steps kept adding attributes with computed names had 18 trial restores and took 37 s, with a delay of 1 s. Release 0.5.0 had one, and took 23 s.
By default that is a restart every minute or two for the whole job. No release had the bug.

**Cause.** Each [new attribute or metric](late_change_fails_first_recovery.md) requests a trial, and only digits are dropped from its name. Unlike locals, these names have no bound.

**Fix.** They cause at most five trials in a phase. The snapshot's `omitted_names` count them, and then take no more such names.

**Test.** `test_computed_attribute_names_cause_a_bounded_number_of_trials`. **Cost.** A mistake with a later name shows only at a recovery, as in 0.5.0.
