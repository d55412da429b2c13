# Slurm requeued without end at `--stop-at-step 10_000`

**Found by** the last tester of the operator's tools, a model, by reading. With real `node` commands and stand-ins for Slurm, each launch with
`--stop-at-step 2_0` stopped at step 20 and was requeued. With `20` it was not.

**Cause.** [The script](slurm_requeues_stop_at_step.md) searched the event log for the option's text, whereas `stepmark` parses it as a Python integer.

**Fix.** The script removes underscores, a plus sign and leading zeros.

**Test.** Two cases of `test_job_is_not_requeued_at_its_stop_step`. It has not run on real Slurm.

**Cost.** None.
