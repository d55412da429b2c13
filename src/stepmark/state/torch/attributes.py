"""The plain attributes of modules, their parameters and optimizers. This module imports torch."""

import contextlib
import dis
import functools
import inspect
import weakref
from types import SimpleNamespace
from typing import Any

import torch

from stepmark.state.codec.instances import get_package
from stepmark.state.codec.placeholders import UnsavedValue
from stepmark.state.torch.ddp import get_hook_state, prepare_wrapper, replay_usage

_MODULE_FIELDS = frozenset(vars(torch.nn.Module()))
# The first pass of a `transformers` model with output_hidden_states installs hooks and sets this
# flag. Neither is saved, so a resumed job installs them again.
_ON_DEMAND_HOOK_FLAG = "_output_capturing_hooks_installed"
_OPTIMIZER_FIELDS = frozenset({"state", "param_groups", "defaults"})
_wrappers: weakref.WeakKeyDictionary[Any, weakref.ref[Any]] = weakref.WeakKeyDictionary()
# The attribute names of each module or optimizer when it was first seen.
_initial_names: weakref.WeakKeyDictionary[Any, frozenset[str]] = weakref.WeakKeyDictionary()


def register_wrapper(parent: torch.nn.Module, _name: str, child: torch.nn.Module | None) -> None:
    """A module registration hook. A state may hold only the module that DDP wraps.

    DDP's attributes record whether its next forward pass broadcasts the buffers.
    """
    if isinstance(parent, torch.nn.parallel.DistributedDataParallel) and child is not None:
        _wrappers[child] = weakref.ref(parent)


def list_owners(root: Any) -> dict[str, Any]:
    """Return the objects that have attributes, by the prefix of their qualified names."""
    if not isinstance(root, torch.nn.Module):
        return {"": root}
    owners: dict[str, Any] = {}
    for name, module in root.named_modules():
        prefix = f"{name}." if name else ""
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
        if hasattr(type(owner), "save_pretrained"):  # An export of weights includes config.json.
            with contextlib.suppress(AttributeError, TypeError):
                config = owner.config.to_json_string(use_diff=False)
                owners[f"{prefix}<export>."] = SimpleNamespace(config=config)
    return owners


def split_attributes(root: Any, owners: dict[str, Any]) -> list[Any]:
    """Return the values by qualified name, and the deleted names."""
    values = _read_attributes(owners)
    initial_names = _initial_names.setdefault(root, frozenset(values))
    return [values, tuple(sorted(initial_names.difference(values)))]


def select_module_fields(module: Any) -> dict[str, Any]:
    """Return the fields of one module, without those that describe this process."""
    names = ("training", "_parameters", "_buffers", "_modules")
    return {name: vars(module).get(name) for name in names} | _read_attributes({"": module})


def load_attributes(root: Any, values: dict[str, Any], deleted_names: tuple[str, ...]) -> None:
    owners = list_owners(root)
    # An initial attribute that the snapshot never had comes from changed code, and stays.
    added_names = _read_attributes(owners).keys() - values.keys() - _initial_names.get(root, set())
    for name in (*added_names, *deleted_names):
        owner, key = _find_owner(owners, name)
        vars(owner).pop(key, None)
    for name, value in values.items():
        owner, key = _find_owner(owners, name)
        if type(value) is not UnsavedValue or not _has_extra_state(owner):
            vars(owner)[key] = value
    for owner in owners.values():
        replay_usage(owner)


def _find_owner(owners: dict[str, Any], qualified_name: str) -> tuple[Any, str]:
    end = len(qualified_name)
    while qualified_name[:end] not in owners or end == len(qualified_name):
        end = qualified_name.rfind(".", 0, end - 1) + 1
    return owners[qualified_name[:end]], qualified_name[end:]


def _has_extra_state(owner: object) -> bool:
    default = torch.nn.Module.get_extra_state
    return getattr(type(owner), "get_extra_state", default) is not default


def _read_attributes(owners: dict[str, Any]) -> dict[str, Any]:
    values = {}
    for prefix, owner in owners.items():
        if fields := owner.__dict__:
            cls: Any = type(owner)
            excluded = _get_excluded_names(cls)
            for key, value in fields.items():
                if key not in excluded and not (key[:1] == "_" and _is_internal(cls, key)):
                    values[prefix + key] = value
    # A TorchScript module caches each method at its first call.
    return {name: value for name, value in values.items() if type(value) is not torch.ScriptMethod}


@functools.lru_cache(maxsize=1024)
def _get_excluded_names(cls: type) -> frozenset[str]:
    if issubclass(cls, torch.optim.Optimizer):
        return _OPTIMIZER_FIELDS
    return (
        _MODULE_FIELDS | {_ON_DEMAND_HOOK_FLAG} if issubclass(cls, torch.nn.Module) else frozenset()
    )


@functools.lru_cache(maxsize=4096)
def _is_internal(cls: type, private_name: str) -> bool:
    """Whether PyTorch's own methods assign the attribute.

    Those of DistributedDataParallel, RNNs and compiled modules describe this process. Those of
    ParameterList and ParameterDict describe their contents, and are saved.
    """
    return private_name.startswith("_torchdynamo") or any(
        private_name in _list_assigned_names(base)
        for base in cls.__mro__
        if get_package(base) == "torch" and base.__module__ != "torch.nn.modules.container"
    )


@functools.cache
def _list_assigned_names(cls: type) -> frozenset[str]:
    methods = (inspect.unwrap(value) for value in vars(cls).values() if inspect.isfunction(value))
    return frozenset(
        instruction.argval
        for method in methods
        if inspect.isfunction(method)
        for instruction in dis.get_instructions(method)
        if instruction.opname == "STORE_ATTR"
    )


def detach_activation(value: Any) -> torch.Tensor | None:
    """Return the data of a tensor that an autograd graph computed, or None for any other value.

    A view of a parameter must stay in its graph, and its data is that of the parameter.
    """
    if type(value) is not torch.Tensor or value.is_leaf:
        return None
    base = value._base
    return None if base is not None and base.is_leaf and base.requires_grad else value.detach()
