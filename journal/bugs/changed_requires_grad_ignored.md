# Changed arguments could not freeze or unfreeze a layer

**Found by** the PyTorch tester, a model, by reading. In a unit test, a layer that the changed program had frozen went on
training without a message.

**Cause.** The restore set each tensor's saved `requires_grad`.

**Fix.** A snapshot lists the tensors that were trainable at `worker.steps`. If a changed program starts one with the other
flag, the resume keeps that flag, drops the gradient and names the tensor. See also
[unfrozen_layer_never_trains](unfrozen_layer_never_trains.md) and [upgrade_ignores_frozen_layer](upgrade_ignores_frozen_layer.md).

**Test.** `test_changed_program_freezes_or_unfreezes_a_parameter` in `tests/unit/state/test_changed_settings.py`.

**Cost.** A few bytes for each trainable tensor in a snapshot.
