# A spare's first upload delayed the whole commit

**Found by** the tester of limits, a model, as a slow commit after a move.

**Symptom.** With two ranks of 100 MB and `--checkpoint-steps 8`, commits took 0.7 to 1.5 s. The first after the loss of a rank's machine took 6.1 s in 0.5.0 and 4.9 s before the fix, and later checkpoints were skipped. It now takes 1.1 s (**measured**, one run each).

**Cause.** An agent paces for a tenth of the time since its last snapshot, or of the best interval if that is shorter. An agent that had just got a rank had no last snapshot. This probably also caused the tails of 11 to 30 s after losses and notices at [475 ranks](../time-profile-after-tails.md#phases), whose last senders were partly idle. That profile blamed a slow holder, and was not repeated.

**Fix.** The interval starts when the agent gets a rank.

**Cost.** That one upload may be nearly unpaced.

**Test.** `test_agent_that_takes_over_a_rank_paces_for_the_time_since_then` in `tests/unit/test_upload_pacing.py`.
