"""Since PyTorch 2.16, only FSDP2's gathered parameter holds an unreduced gradient."""

from types import SimpleNamespace

import pytest

from stepmark.errors import UsageError
from stepmark.state.torch.sharding import load_fsdp_module, split_fsdp_module


class Parameter:
    def __init__(self, gradient):
        self._unsharded_param = SimpleNamespace(grad=gradient)

    @property
    def unsharded_accumulated_grad(self):
        return self._unsharded_param.grad


class Module:
    def __init__(self, gradient=None, partial_output=None):
        self.group = SimpleNamespace(
            reduce_grads=gradient is None,
            all_reduce_grads=partial_output is None,
            reshard_after_backward=True,
            _partial_reduce_output=partial_output,
            _partial_reduce_output_layout={},
            fsdp_params=[Parameter(gradient)],
        )

    def _get_fsdp_state(self):
        return SimpleNamespace(_fsdp_param_groups=[self.group])


def test_state_without_unreduced_gradients_is_loaded():
    module, saved_groups = Module(gradient=1.0), split_fsdp_module(Module())
    load_fsdp_module(module, saved_groups)
    assert split_fsdp_module(module) == saved_groups


@pytest.mark.parametrize("name", ["gradient", "partial_output"])
def test_unreduced_gradients_are_refused(name):
    with pytest.raises(UsageError, match="unreduced gradients"):
        load_fsdp_module(Module(), split_fsdp_module(Module(**{name: 1.0})))
