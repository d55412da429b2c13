# The lost time of a failover omitted the interrupted step

**Found by** a fixer, a model, who looked for the reason why `test_lost_time_is_right_after_the_loss_of_two_leaders` had been loosened.

**Symptom.** With local snapshots, `lost_time` and the report were half a step too low for a failover that the ranks had outlived.

**Cause.** The timeline adds half a step, because such ranks are past their reported step. It did so only if the job resumed before that step.
A resume from a local snapshot of exactly that step counted the interrupted step as useful.

**Fix.** The half step counts in the test of whether a span has lost any work.

**Test.** `test_step_that_a_failover_interrupts_is_lost_whichever_step_resumes`. [flaky-tests.md](../flaky-tests.md#lost-time-after-two-failovers) has the seeds' errors.

**Cost.** None.
