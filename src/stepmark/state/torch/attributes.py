"""The plain attributes of modules, their parameters and optimizers. This module imports torch."""

import functools
import weakref
from collections.abc import Iterable
from types import SimpleNamespace
from typing import Any

import torch

from stepmark.state.codec.instances import get_package
from stepmark.state.snapshot.owners import Owner
from stepmark.state.torch.ddp import get_hook_state, prepare_wrapper, replay_usage
from stepmark.state.torch.pretrained import describe_pretrained

OWNER_CLASSES = (torch.nn.Module, torch.optim.Optimizer)
_EXCLUDED_NAMES = {
    "Module": (
        *vars(torch.nn.Module()),
        "_compiled_call_impl",
        # The first pass of a `transformers` model with output_hidden_states installs hooks and
        # sets this flag. Neither is saved, so a resumed job installs them again.
        "_output_capturing_hooks_installed",
    ),
    "RNNBase": ("_flat_weights", "_flat_weight_refs"),
    "ScriptModule": ("_c", "_concrete_type"),
    "OptimizedModule": ("_forward", "dynamo_ctx", "get_compiler_config"),
    "DistributedDataParallel": (
        *("_has_rebuilt_buckets", "_lazy_init_ran", "_static_graph_delay_allreduce_enqueued"),
        *("_comm_hooks", "_accum_grad_hooks", "_delay_grad_buffer", "_delay_grad_views"),
    ),
    "Optimizer": (
        *("state", "param_groups"),
        *(
            f"_optimizer_{method}_{phase}_hooks"
            for method in ("step", "state_dict", "load_state_dict")
            for phase in ("pre", "post")
        ),
    ),
    "ZeroRedundancyOptimizer": (
        *("_all_params", "_all_state_dicts", "_buckets", "_is_trainable_mask"),
        *("_bucket_assignments_per_rank_cache", "_device_to_params_per_rank_cache"),
        *("_index_to_param_cache", "_param_to_index_cache", "_param_to_rank_cache"),
        "_partition_parameters_cache",
    ),
}
"""By class of PyTorch, the attributes that are saved elsewhere, or describe this process."""
_EXCLUDED_PREFIXES = ("_torchdynamo", "__composable_api_state_key_")
"""Those of torch.compile and FSDP2. The module `sharding` saves what FSDP2 carries across steps."""
_wrappers: weakref.WeakKeyDictionary[Any, weakref.ref[Any]] = weakref.WeakKeyDictionary()


def register_wrapper(parent: torch.nn.Module, _name: str, child: torch.nn.Module | None) -> None:
    """A module registration hook. A state may hold only the module that DDP wraps.

    DDP's attributes record whether its next forward pass broadcasts the buffers.
    """
    if isinstance(parent, torch.nn.parallel.DistributedDataParallel) and child is not None:
        _wrappers[child] = weakref.ref(parent)


class TorchOwner(Owner):
    """An optimizer, or a module with its submodules and parameters."""

    is_object = False

    def __init__(self, root: Any, names: dict[int, str] | None = None) -> None:
        """`names` replaces the names of the submodules, by id."""
        self.root, self.members = root, _list_members(root, names or {})

    def read_attributes(self) -> dict[str, Any]:
        return {
            prefix + key: value
            for prefix, member in self.members.items()
            if (fields := member.__dict__)
            for excluded_names in [_get_excluded_names(type(member))]  # type: ignore[arg-type]
            for key, value in fields.items()
            if key not in excluded_names and not key.startswith(_EXCLUDED_PREFIXES)
            if type(value) is not torch.ScriptMethod  # TorchScript caches it at its first call.
        }

    def write_attributes(self, values: dict[str, Any], deleted_names: Iterable[str]) -> None:
        for name, value in values.items():
            member, key = self.find_member(name)
            cls: Any = type(member)
            if key not in _get_excluded_names(cls):  # Format version 2 has some of them.
                fields = vars(member)  # A resize passes the buffers that `state_dict` omits.
                (fields["_buffers"] if key in fields.get("_buffers", ()) else fields)[key] = value
        for member, key in map(self.find_member, deleted_names):
            vars(member).pop(key, None)
        for member in self.members.values():
            replay_usage(member)

    def loads_attribute(self, name: str) -> bool:
        default = torch.nn.Module.get_extra_state
        return getattr(type(self.find_member(name)[0]), "get_extra_state", default) is not default

    def describe_export(self) -> dict[str, Any]:
        """Return what an export of weights needs besides the state_dict. Each snapshot has it."""
        values: dict[str, Any] = {}
        for prefix, member in self.members.items():
            if "require_backward_grad_sync" in member.__dict__:  # It marks a DDP wrapper.
                values[f"{prefix}require_backward_grad_sync"] = None
            if (files := describe_pretrained(member, prefix)) is not None:
                values[f"{prefix}<export>.files"] = files
        return values

    def find_member(self, qualified_name: str) -> tuple[Any, str]:
        end = len(qualified_name)
        while qualified_name[:end] not in self.members or end == len(qualified_name):
            end = qualified_name.rfind(".", 0, end - 1) + 1
        return self.members[qualified_name[:end]], qualified_name[end:]


def _list_members(root: Any, names: dict[int, str]) -> dict[str, Any]:
    """Return the objects that have attributes, by the prefix of their qualified names."""
    if not isinstance(root, torch.nn.Module):
        return {"": root}
    owners: dict[str, Any] = {}
    for name, module in root.named_modules():
        prefix = f"{names.get(id(module), name)}." if name else ""
        wrapper = _wrappers[module]() if module in _wrappers else None
        if wrapper is not None and not any(wrapper is owner for owner in owners.values()):
            owners[f"{prefix}<wrapper>."] = wrapper
        owners[prefix] = module
        for key, parameter in module._parameters.items():
            if parameter is not None:
                owners[f"{prefix}{key}."] = parameter
    for prefix, owner in list(owners.items()):
        if usage := prepare_wrapper(owner):
            owners[f"{prefix}<usage>."] = usage
        if (hook_state := get_hook_state(owner)) is not None:
            owners[f"{prefix}<hook>."] = SimpleNamespace(state=hook_state)
    return owners


@functools.lru_cache(maxsize=1024)
def _get_excluded_names(cls: type) -> frozenset[str]:
    names = (base.__name__ for base in cls.__mro__ if get_package(base) == "torch")
    return frozenset().union(*(_EXCLUDED_NAMES.get(name, ()) for name in names))


def detach_activation(value: Any) -> torch.Tensor | None:
    """Return the data of a tensor that an autograd graph computed, or None for any other value.

    A view of a parameter must stay in its graph, and its data is that of the parameter.
    """
    if type(value) is not torch.Tensor or value.is_leaf:
        return None
    base = value._base
    return None if base is not None and base.is_leaf and base.requires_grad else value.detach()
