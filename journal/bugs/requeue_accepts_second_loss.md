Status: open

# A requeue with `--accept-lost-output` accepts a second loss

**Found by** a tester, a model, by reading. In a run, the repeated command committed after another rank's output had been deleted too.

**Cause.** The option turns off the check of all committed output. The record does not hold which loss was accepted.

**The attempt.** The Slurm script could drop the option, as it does `--allow-change`. A launch without it fails at its first checkpoint, on the accepted loss.

**Why it is open.** A fix must store the accepted segments in the control record, and keep them through rewrites, rollbacks and archives. That was not
written. `verify`, `output`, `export` and `archive` report each gap, so no reader takes the output for complete.

**Test.** `test_accepted_loss_needs_no_option_in_the_next_launch` is expected to fail.
