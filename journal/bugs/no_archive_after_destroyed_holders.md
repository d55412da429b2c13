# Nothing is archived after `--accept-lost-output` if the output's machines are destroyed

**Found by** the tester of the operator's tools, a model. The job finished and exited 75, and the archive had no record. Release 0.3.0 does the same.

**Cause.** A gap needs a certain loss, and an absent holder may return.

**Attempt.** An absent holder whose vote was removed counted as lost. The tester's script and the test still failed: an absent voter can keep its
vote, and a job can end first. Counting any absence was rejected. A scheduler repeats the option, so a short outage during the last
copy would leave a gap, with exit code 0. Machines that return with empty directories make the loss certain.

**Fix.** A holder counts as lost if a commit has accepted the loss of that segment, and the holder has never reported to the leader's process, which has run for three failure timeouts.
A short outage during the last copy alone therefore leaves no gap.

**Cost.** If the machine returns after the job's end, the gap stays until the next copy.

**Test.** `test_accepted_loss_of_output_on_a_destroyed_machine_leaves_a_gap`.
