Status: open

# A DDP communication hook that is registered between phases fails the replay check

**Found by** the library tester, a model.

**Trigger.** Phase 0 trains with plain DDP. The job then registers PowerSGD on the same wrapper, before the next `worker.steps`, as `docs/phases.md`
says for hooks. A worker dies in phase 1.

**Symptom.** Without a failure the job finishes. The recovery stops it: `replay check failed: step 18 ran again, and ... there is a difference in
state key 'model/module.0.weight'`.

**Cause.** `state/torch/ddp.py`, `prepare_wrapper` fixes a hook's buckets only when it first sees the wrapper, which had no hook then. The first run
has buckets that phase 0 regrouped. The resume skips those steps and has the initial ones, to which the saved hook state does not belong.

**Elsewhere.** `_unify_division` and `_track_usage` also run only once.

**Test.** `tests/known_bugs/library/later_phase_hook_gets_other_buckets.py`, an expected failure. No fix has been tried.
