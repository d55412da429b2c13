# For 15 s after a loss, an evacuation to two machines did not begin

**Found by** the tester of the fixes, a model.

**Symptom.** One of five machines crashed, and two others got a notice of 12 s. No vote moved in time, and the job was lost.

**Cause.** The decision whether the job could go on still counted the crashed machine.

**Fix.** If the live machines cannot store a checkpoint but can take the data, the evacuation begins at once.

**Cost.** The job may stop although that machine would have returned within 15 s.

**Tests.** `test_evacuation_to_two_machines_does_not_wait_for_one_that_has_crashed` in `tests/simulation/test_evacuation_scenarios.py`.
