# One transient import error ended a running job

**Found by** the tester of known cluster faults, a model. A restarted agent's first import raised `ESTALE`, and the job exited 1.

**Cause.** An agent imported the job once, and the leader took its error as final.

**Fix.** The fix for refused spares already repeated the import once in each generation, which made the script hold. An error that
lasted for a second still ended the job. Once a launch has started, an agent now makes three more imports, over three failure timeouts,
and the leader waits for them. That also covers an import that crashes. A new launch still fails at once.

**Test.** `test_import_error_fails_a_running_job_only_if_it_lasts` in the simulator fails without the retries. The script holds.

**Cost.** A lasting import error ends a running job 15 s and three imports later.
