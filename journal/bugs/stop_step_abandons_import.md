# `--from-step N --stop-at-step N` abandoned the import

**Found by** the tester of the operator's tools, a model. The command exited 75 with `committed 0`, and `load_state` failed.

**Cause.** A checkpoint that was still being imported counted as the stop step.

**Fix.** The job is at that step only once every object has holders.

**Test.** `test_stop_at_the_imported_step_completes_the_import`.

**Cost.** None.
