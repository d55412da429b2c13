# A debugging run with `--from-step` took over the archive of the running job

**Found by** the tester of the operator's tools, a model. The real job's later copies were refused, and it exited 75 with its result only on its
machines.

**Cause.** A job could continue an archive if it was created from the newest step, also when `--from-step` named that step.

**Fix.** `--from-step` gives an origin that matches no archive. The same URL in `--archive` is refused before any file is written.

**Test.** `tests/cluster/tools/test_refusals.py`, the cases with `--from-step 30`, one of them through a symbolic link.

**Cost.** To continue an archive, omit `--from-step`, as the manual already said.
