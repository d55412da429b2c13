"""What PyTorch modules and optimizers leave out of `state_dict`. This module imports torch."""

import contextlib
import copy
import operator
from collections.abc import Container, Iterator
from typing import Any

import torch

from stepmark.state.memory.interpreter import IS_VERIFIED_INTERPRETER
from stepmark.state.torch import sharding
from stepmark.state.torch.optimizer_containers import OptimizerContainers
from stepmark.state.torch.submodules import Children, attach_children


def get_object_kind(value: Any) -> str:
    if isinstance(value, torch.nn.Module):
        return "module"
    return "optimizer" if isinstance(value, torch.optim.Optimizer) else "object"


def split_object(value: Any) -> tuple[str, list[Any]] | None:
    """Return the kind, and the state_dict and runtime fields, of a module or optimizer."""
    if isinstance(value, torch.nn.Module):
        return "module", _split_module(value)
    if isinstance(value, torch.optim.Optimizer):
        parameters = [list(group["params"]) for group in value.param_groups]
        if sharding.is_zero_optimizer(value):
            return "optimizer", [sharding.get_zero_state_dict(value), parameters]
        return "optimizer", [value.state_dict(), parameters]
    return None


def _split_module(module: torch.nn.Module) -> list[Any]:
    # An override of state_dict may not accept keep_vars. Its tensors become views of the same data.
    is_standard = type(module).state_dict is torch.nn.Module.state_dict
    # It comes first, because FSDP's hook replaces gathered parameters by their shards.
    state_dict = module.state_dict(keep_vars=True) if is_standard else module.state_dict()
    runtime: dict[str, dict[str, Any]] = {
        "training": {},
        "parameters": {},
        "buffers": {},
        "non_persistent_buffers": {},
    }
    for name, submodule in module.named_modules():
        prefix = f"{name}." if name else ""
        runtime["training"][name] = submodule.training
        for key, parameter in submodule._parameters.items():
            runtime["parameters"][prefix + key] = parameter
        for key, buffer in submodule._buffers.items():
            runtime["buffers"][prefix + key] = buffer
        if keys := submodule._non_persistent_buffers_set:
            # Their order has no effect, so an interpreter that refuses sets saves a list.
            saved_keys = set(keys) if IS_VERIFIED_INTERPRETER else sorted(keys)
            runtime["non_persistent_buffers"][name] = saved_keys
        if groups := sharding.split_fsdp_module(submodule):
            runtime.setdefault("fsdp", {})[name] = groups
    return [state_dict, runtime]


def load_module(
    module: torch.nn.Module,
    state_dict: Any,
    runtime: dict[str, Any],
    _export: Any = None,
    children: Children | None = None,
    *,
    built_ids: Container[int] = (),
) -> None:
    if children:
        attach_children(module, children, built_ids)
    submodules = dict(module.named_modules())
    if differences := submodules.keys() ^ runtime["training"].keys():
        raise ValueError(f"submodules {sorted(differences)} exist on one side only")
    for name, submodule in submodules.items():
        if submodule.training != runtime["training"][name]:
            submodule.training = runtime["training"][name]
        submodule._non_persistent_buffers_set.clear()
        submodule._non_persistent_buffers_set.update(
            runtime["non_persistent_buffers"].get(name, ())
        )
        if not isinstance(submodule, torch.jit.ScriptModule):  # Its set of tensors is fixed.
            submodule._parameters.clear()
            submodule._buffers.clear()
    for field in ("parameters", "buffers"):
        for qualified_name, tensor in runtime[field].items():
            name, _, key = qualified_name.rpartition(".")
            getattr(submodules[name], f"_{field}")[key] = tensor
    for name, groups in runtime.get("fsdp", {}).items():
        sharding.load_fsdp_module(submodules[name], groups)
    # Snapshots without an attribute table have the public scalar attributes here.
    for qualified_name, value in runtime.get("attributes", {}).items():
        name, _, key = qualified_name.rpartition(".")
        vars(submodules[name])[key] = value
    # The tensors are already restored, and load_state_dict takes quadratic time in the number of
    # children. It is needed only to deliver extra state and to run the user's load code.
    tensors = runtime["parameters"] | runtime["buffers"]
    if any(
        value is None or tensors.get(key) is not value for key, value in state_dict.items()
    ) or any(map(_has_custom_load, submodules.values())):
        # Extra state may be an attribute's own container, which set_extra_state may clear first.
        shared = {id(value): value for value in state_dict.values() if torch.is_tensor(value)}
        module.load_state_dict(copy.deepcopy(state_dict, shared))


def _has_custom_load(module: torch.nn.Module) -> bool:
    methods = (module.load_state_dict, module._load_from_state_dict)
    return bool(module._load_state_dict_pre_hooks or module._load_state_dict_post_hooks) or any(
        not getattr(method, "__module__", "").startswith("torch.nn.modules.") for method in methods
    )


def load_optimizer(
    optimizer: torch.optim.Optimizer, state_dict: Any, parameters: list[list[torch.Tensor]]
) -> None:
    if sharding.is_zero_optimizer(optimizer):
        return sharding.load_zero_optimizer(optimizer, state_dict, parameters)
    groups = optimizer.param_groups
    del groups[len(parameters) :]
    groups.extend({} for _ in range(len(parameters) - len(groups)))
    for group, group_parameters in zip(groups, parameters, strict=True):
        # LBFGS keeps a second reference to this list.
        group.setdefault("params", [])[:] = group_parameters
    containers = OptimizerContainers(optimizer)
    optimizer.load_state_dict(state_dict)
    loaded_groups = optimizer.param_groups
    containers.restore_groups()
    inner = [v for v in vars(optimizer).values() if issubclass(type(v), torch.optim.Optimizer)]
    # A wrapper, such as SAM, has just passed the replaced list to its inner optimizer.
    for holder in inner:
        if vars(holder).get("param_groups") is loaded_groups:
            holder.param_groups = optimizer.param_groups
    if isinstance(state_dict, dict) and state_dict.keys() >= {"state", "param_groups"}:
        _restore_saved_tensors(optimizer, inner, state_dict)


@contextlib.contextmanager
def preserve_loaded_values(optimizers: list[Any]) -> Iterator[None]:
    """Let their `load_state_dict` keep the dtypes of the state, and their own containers."""
    containers, state_dicts = list(map(OptimizerContainers, optimizers)), {}

    def record_state_dict(optimizer: Any, state_dict: Any) -> None:
        state_dicts[id(optimizer)] = state_dict

    def undo_casts(optimizer: Any) -> None:
        state_dict = state_dicts[id(optimizer)]
        for group, saved in zip(optimizer.param_groups, state_dict["param_groups"], strict=True):
            for index, parameter in zip(saved["params"], group["params"], strict=True):
                for name, value in state_dict["state"].get(index, {}).items():
                    if type(value) not in (int, float):  # The load may turn a step into a tensor.
                        optimizer.state[parameter][name] = value

    with contextlib.ExitStack() as hooks:
        for optimizer in optimizers:
            # A wrapper may omit Optimizer.__init__, and ZeRO passes the state on uncast.
            has_hooks = "_optimizer_load_state_dict_pre_hooks" in vars(optimizer)
            if has_hooks and not sharding.is_zero_optimizer(optimizer):
                hooks.enter_context(optimizer.register_load_state_dict_pre_hook(record_state_dict))
                hooks.enter_context(optimizer.register_load_state_dict_post_hook(undo_casts, True))
        yield
    for container in containers:
        container.restore_groups()
        container.restore_state((), lambda *_: True)
        container.remove_added_fields()


def undo_later_loads(optimizer: Any, state_dict: Any) -> None:
    """A wrapper's load_state_dict may have cast the tensors again after `load_optimizer`."""
    if type(optimizer).state_dict is not torch.optim.Optimizer.state_dict:
        return
    if "state_dict" in vars(optimizer) or optimizer._optimizer_state_dict_post_hooks:
        return
    # The wrapper gets the same entries as the optimizer, and may have removed keys from them.
    entries = optimizer.state.values(), state_dict["state"].values()
    if operator.eq(*([isinstance(e, dict) and e.keys() for e in part] for part in entries)):
        _restore_saved_tensors(optimizer, [], state_dict)


def _restore_saved_tensors(optimizer: Any, inner_optimizers: list[Any], state_dict: Any) -> None:
    """load_state_dict copies tensor learning rates, and casts the state to a parameter's dtype."""
    for group, saved in zip(optimizer.param_groups, state_dict["param_groups"], strict=True):
        group.update({key: value for key, value in saved.items() if torch.is_tensor(value)})
        for index, parameter in zip(saved["params"], group["params"], strict=True):
            if index not in state_dict["state"]:
                continue
            entry = state_dict["state"][index]
            # Lookahead's state_dict has the inner optimizer's entries in place of its own.
            holders = (o for o in (optimizer, *inner_optimizers) if _has_entry(o, parameter, entry))
            getattr(next(holders, optimizer), "state", {})[parameter] = entry


def _has_entry(optimizer: Any, parameter: torch.Tensor, entry: Any) -> bool:
    """Whether the state of `parameter` in `optimizer` has the keys of `entry`."""
    loaded = getattr(optimizer, "state", {}).get(parameter)
    return isinstance(loaded, dict) and isinstance(entry, dict) and loaded.keys() == entry.keys()
