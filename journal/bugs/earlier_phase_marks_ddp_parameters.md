# A finished phase's restore leaves marks in DDP's reducer, so no later resume works

**Found by** the library tester, a model.

**Trigger.** Two phases share one DDP model with `find_unused_parameters=True`, and each trains its own head. Gradients accumulate over 4 steps under
`no_sync`, and the first phase's 14 steps are no multiple of 4. A worker dies in the second phase.

**Symptom.** Without a failure the job finishes. The recovery, and each new launch, fails at its first update: `RuntimeError: Encountered gradient
which is undefined, but still allreduced by DDP reducer`.

**Cause.** `state/torch/ddp.py`, `replay_usage` marks the first head as used when the skipped phase is restored. The second phase's restore replaces
`used_indexes` and the gradients, but cannot clear the reducer's map.

**Fix.** A restore first calls the reducer's `_reset_state`, which clears the marks.

**Cost.** One more private method of PyTorch is used.

**Test.** `tests/cluster/pytorch/test_shared_phases.py`.
