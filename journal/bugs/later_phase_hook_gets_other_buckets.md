# A DDP communication hook that is registered between phases fails the replay check

**Found by** the library tester, a model.

**Trigger.** Phase 0 trains with plain DDP. The job then registers PowerSGD on the same wrapper, before the next `worker.steps`, as `docs/phases.md`
says for hooks. A worker dies in phase 1.

**Symptom.** Without a failure the job finishes. The recovery stops it: `replay check failed: step 18 ran again, and ... there is a difference in
state key 'model/module.0.weight'`.

**Cause.** `state/torch/ddp.py`, `prepare_wrapper` fixes a hook's buckets only when it first sees the wrapper, which had no hook then. The first run
has buckets that phase 0 regrouped. The resume skips those steps and has the initial ones, to which the saved hook state does not belong.

**Fix.** The start of each loop fixes the buckets of a wrapper that has a new hook.

**Cost.** A checkpoint that 0.5.0 stored after such a hook still has other buckets: roll back to the earlier phase.

**Test.** `tests/cluster/pytorch/test_shared_phases.py`.
