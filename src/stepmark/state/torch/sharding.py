"""What FSDP2 and ZeroRedundancyOptimizer keep outside `state_dict`. It runs no collective."""

import sys
from functools import partial
from typing import Any

from stepmark.errors import UsageError
from stepmark.state.codec.containers import find_class
from stepmark.state.codec.dtypes import UnsupportedValueError

ZERO_RANKS_KEY = "zero_ranks"
"""In the state_dict of a ZeroRedundancyOptimizer, the ranks that hold a partition of its state."""
_GROUP_FIELDS = (
    "reduce_grads",
    "all_reduce_grads",
    "reshard_after_backward",
    "_partial_reduce_output",
)
_UNREDUCED_ERROR = (
    "this PyTorch version cannot load FSDP2's unreduced gradients. Call "
    "set_requires_gradient_sync(True) before the last backward pass of each step"
)


def reshard_modules() -> None:
    """Call before each step. A forward pass without a backward pass leaves parameters gathered.

    `state_dict` frees them, so the next step's collectives would otherwise depend on snapshots.
    They would also depend on the recorded order of that pass, by which a backward pass prefetches.
    """
    if registry := sys.modules.get("torch.distributed._composable_state"):
        for module in list(registry._module_state_mapping):
            for group in _list_parameter_groups(module):
                group._to_sharded()
                group._post_forward_indices.clear()
                getattr(group.comm_ctx, "post_forward_order", []).clear()  # It is created lazily.


def split_fsdp_module(module: Any) -> list[dict[str, Any]]:
    """Return the switches and the unreduced gradients of each of its parameter groups."""
    return [
        {name: getattr(group, name) for name in _GROUP_FIELDS}
        | {"gradients": list(map(_get_unreduced_gradient, group.fsdp_params))}
        for group in _list_parameter_groups(module)
    ]


def load_fsdp_module(module: Any, saved_groups: list[dict[str, Any]]) -> None:
    for group, saved in zip(_list_parameter_groups(module), saved_groups, strict=True):
        has_layout = hasattr(group, "_partial_reduce_output_layout")  # Since PyTorch 2.16.
        if has_layout and saved["_partial_reduce_output"] is not None:
            raise UsageError(_UNREDUCED_ERROR)
        vars(group).update({name: saved[name] for name in _GROUP_FIELDS})
        # The gathered parameter, which held the gradient, does not exist before a forward pass.
        for parameter, gradient in zip(group.fsdp_params, saved["gradients"], strict=True):
            if "unsharded_accumulated_grad" in vars(parameter):
                parameter.unsharded_accumulated_grad = gradient
            elif gradient is not None:  # Since PyTorch 2.16, nothing else can hold it.
                raise UsageError(_UNREDUCED_ERROR)
            elif hasattr(parameter, "_unsharded_param"):
                parameter._unsharded_param.grad = None
        if not has_layout:
            group.post_backward = partial(_run_first_post_backward, group)


def _run_first_post_backward(group: Any, *arguments: Any) -> None:
    """It runs for skipped modules too, and needs the objects that a first all-gather creates.

    Their dtypes are unknown until the root's first forward pass.
    """
    del group.post_backward
    shard_count = getattr(group.mesh_info, "shard_mesh_size", 1)
    for parameter in group.fsdp_params:
        if not hasattr(parameter, "_unsharded_param"):
            inputs = parameter.all_gather_inputs
            sizes, dtypes = [part.numel() for part in inputs], [part.dtype for part in inputs]
            parameter.init_all_gather_outputs(sizes, dtypes, shard_count, group.device)
            parameter.init_unsharded_param()
            parameter.free_unsharded_param()
    group.post_backward(*arguments)


def is_zero_optimizer(optimizer: Any) -> bool:
    return find_class("torch.distributed.optim:ZeroRedundancyOptimizer") in type(optimizer).__mro__


def get_zero_state_dict(optimizer: Any) -> dict[str, Any]:
    """Return the state_dict of an unsharded optimizer, with only this rank's entries in "state"."""
    if optimizer._overlap_with_ddp:
        raise UnsupportedValueError("the ZeroRedundancyOptimizer has overlap_with_ddp=True")
    torch, local_state = sys.modules["torch"], optimizer.optim.state
    parameters = (parameter for group in optimizer.param_groups for parameter in group["params"])
    return {
        "state": {i: local_state[p] for i, p in enumerate(parameters) if p in local_state},
        "param_groups": torch.optim.Optimizer.state_dict(optimizer)["param_groups"],
        ZERO_RANKS_KEY: torch.distributed.get_process_group_ranks(optimizer.process_group),
    }


def load_zero_optimizer(optimizer: Any, state_dict: Any, parameters: list[list[Any]]) -> None:
    """Load the groups. The local optimizer, which has the state, is restored as an attribute."""
    for added in parameters[len(optimizer.param_groups) :]:
        optimizer.add_param_group({"params": added})
    for group, saved in zip(optimizer.param_groups, state_dict["param_groups"], strict=True):
        group.update(saved, params=group["params"])


def _list_parameter_groups(module: Any) -> Any:
    is_sharded = hasattr(type(module), "_get_fsdp_state")
    return module._get_fsdp_state()._fsdp_param_groups if is_sharded else ()


def _get_unreduced_gradient(parameter: Any) -> Any:
    if parameter.unsharded_accumulated_grad is None and hasattr(parameter, "_unsharded_param"):
        return parameter._unsharded_param.grad
    return parameter.unsharded_accumulated_grad
