# An extended `SequentialLR` with a `LambdaLR` member had rates of 0 or below

**Found by** the schedule tester, a model.

**Symptom.** A job was extended from 20 to 80 steps. With a constant phase and a `LambdaLR` decay, 44 steps had rate 0.
With a warm-up of a tenth of the steps, the last rates were negative. Both exited with code 0.

**Cause.** The resume applied new `milestones` only if the saved and the new member both had a closed form.

**Fix.** A saved `LambdaLR` is compared by its last rates, and the current one gets the epoch of the new milestones.

**Test.** `test_extended_sequence_can_have_a_lambda_member`.

**Cost.** None.
