"""Which parameters an optimizer in `reshard` updates. Its `state_dict` has only their indexes."""

from collections.abc import Collection
from itertools import chain
from typing import Any

from stepmark.encoding import is_library_instance
from stepmark.state.resharding.module_nodes import list_parameter_slots
from stepmark.state.resharding.old_values import find_entry
from stepmark.state.snapshot.format import Structure, get_node_index

Bindings = dict[str, list[list[str]]]
"""By key path of an optimizer, the parameter names of each group. An unknown name is empty."""


def list_initial_bindings(keys: Collection[str], objects: dict[str, Any]) -> Bindings:
    """`objects` are those of the new process, by origin."""
    names = _name_parameters(objects)
    return {
        origin: [[names.get(id(p), "") for p in group["params"]] for group in value.param_groups]
        for origin, value in objects.items()
        if origin in keys and is_library_instance(value, "torch.optim", "Optimizer")
    }


def list_saved_bindings(
    structure: Structure, edited: Structure, keys: Collection[str], objects: dict[str, Any]
) -> Bindings:
    """Name the new process's parameter that gets the value of each saved one.

    Args:
        edited: `structure` after `remove_values` of `keys`.
    """
    nodes: list[Any] = structure.nodes
    entries = {key: entry for key in keys if (entry := find_entry(structure, key))}
    indexes = {key: get_node_index(node.items[i]) for key, (node, i) in entries.items()}
    indexes = {key: index for key, index in indexes.items() if index in structure.origins}
    targets = {index: objects.get(origin) for index, origin in edited.origins.items()}
    for index in indexes.values():
        if nodes[index].kind == "module":
            targets |= list_parameter_slots(structure, index, objects.get(structure.origins[index]))
    names = _name_parameters(objects)
    return {
        key: [
            [names.get(id(targets.get(get_node_index(p))), "") for p in nodes[group[0]].items]
            for group in nodes[nodes[index].items[1][0]].items
        ]
        for key, index in indexes.items()
        if nodes[index].kind == "optimizer"
    }


def check_bindings(old_ranks: list[Bindings], new_ranks: list[Bindings]) -> str | None:
    """Return a refusal. Parameters that depend on the rank are left to the job's function."""
    for key, saved_groups in old_ranks[0].items():
        initial_groups = new_ranks[0].get(key, [])
        is_uniform = all(each.get(key) == saved_groups for each in old_ranks)
        is_uniform &= all(each.get(key) == initial_groups for each in new_ranks)
        if not is_uniform or list(map(len, saved_groups)) != list(map(len, initial_groups)):
            continue
        for saved, initial in zip(chain(*saved_groups), chain(*initial_groups), strict=True):
            if saved and initial and saved != initial:
                return (
                    f"the optimizer in state key {key!r} has the parameter {saved!r} where the "
                    f"new ranks have {initial!r}, but its function in reshard gets only a "
                    "state_dict. If it is equal on all ranks, list it and its model in "
                    "replicated_keys instead. Otherwise keep the worker count"
                )
    return None


def _name_parameters(objects: dict[str, Any]) -> dict[int, str]:
    return {
        id(parameter): f"{origin}/{name}"
        for origin, value in reversed(objects.items())
        if is_library_instance(value, "torch.nn", "Module") and "<" not in origin
        for name, parameter in value.named_parameters()
    }
