"""Which parameters an optimizer in `reshard` updates. Its `state_dict` has only their indexes."""

from collections.abc import Collection, Iterable
from itertools import chain
from typing import Any

from stepmark.encoding import is_library_instance
from stepmark.state.resharding.module_nodes import list_parameter_slots
from stepmark.state.resharding.old_values import find_entry
from stepmark.state.snapshot.format import Structure, get_node_index
from stepmark.state.snapshot.graph import Graph
from stepmark.state.snapshot.origins import Target

Bindings = dict[str, list[list[str]]]
"""By origin of an optimizer, the parameter names of each group. An unknown name is empty."""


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
        structure.origins[index]: [
            [names.get(id(targets.get(get_node_index(p))), "") for p in nodes[group[0]].items]
            for group in nodes[nodes[index].items[1][0]].items
        ]
        for index in indexes.values()
        if nodes[index].kind == "optimizer"
    }


def list_rebound_optimizers(structure: Structure, edited: Structure) -> list[str]:
    """Return the origins of the removed optimizers that steps have given other initial parameters.

    Args:
        edited: `structure` after `remove_values`, which checks the parameters that steps created.
    """
    nodes: list[Any] = structure.nodes
    origins = []
    for index, initial_groups in structure.parameter_groups.items():
        if nodes[index].kind == "optimizer" and edited.nodes[index].kind != "optimizer":
            groups = (nodes[group[0]].items for group in nodes[nodes[index].items[1][0]].items)
            saved_groups = [list(map(get_node_index, group)) for group in groups]
            if saved_groups != initial_groups and structure.origins.keys() >= {
                *chain(*saved_groups)
            }:
                origins.append(structure.origins[index])
    return origins


def describe_rebindings(
    old_ranks: list[Bindings], new_ranks: list[Bindings], rebound_origins: Iterable[str]
) -> dict[str, str]:
    """Describe the parameters of each optimizer that the new ranks may lack, by its origin.

    The names decide if neither list depends on the rank. Otherwise `rebound_origins` do.
    """
    descriptions = dict.fromkeys(rebound_origins, "other parameters than before the first step")
    for key, saved_groups in old_ranks[0].items():
        initial_groups = new_ranks[0].get(key, [])
        is_uniform = all(each.get(key) == saved_groups for each in old_ranks)
        is_uniform &= all(each.get(key) == initial_groups for each in new_ranks)
        if not is_uniform or list(map(len, saved_groups)) != list(map(len, initial_groups)):
            continue
        pairs = list(zip(chain(*saved_groups), chain(*initial_groups), strict=True))
        if pair := next((pair for pair in pairs if all(pair) and pair[0] != pair[1]), None):
            descriptions[key] = f"the parameter {pair[0]!r} where the new ranks have {pair[1]!r}"
        elif all(map(all, pairs)):
            descriptions.pop(key, None)
    return descriptions


class ReboundOptimizers:
    """Create it before the job's functions run, which must assign the parameters of each.

    Args:
        descriptions: The result of `describe_rebindings`.
        objects: Those of the new process, by origin.
        state: The restored state, in which steps may have moved an optimizer to another key.
    """

    def __init__(
        self, descriptions: dict[str, str], objects: dict[str, Any], state: object
    ) -> None:
        self._entries = [
            (origin, description, optimizer, _list_objects(optimizer))
            for origin, description in descriptions.items()
            if is_library_instance(optimizer := objects.get(origin), "torch.optim", "Optimizer")
        ]
        self._paths = {id(value): path for path, value in self._list_live_objects(state).items()}

    def _list_live_objects(self, state: object) -> dict[str, Any]:
        return Target(state, Graph("initial")).list_objects() if self._entries else {}

    def check_parameters(self, state: object) -> dict[str, str | None]:
        """Return a refusal by origin, or None if the functions have assigned or replaced it.

        A new list counts as assigned, also if it has the same parameters.
        """
        objects = self._list_live_objects(state)
        refusals: dict[str, str | None] = {}
        for origin, description, optimizer, initial_objects in self._entries:
            path = self._paths.get(id(optimizer), origin)
            if is_library_instance(objects.get(path), "torch.optim", "Optimizer"):
                optimizer = objects[path]
            refusals[origin] = None
            if list(map(id, _list_objects(optimizer))) == list(map(id, initial_objects)):
                refusals[origin] = (
                    f"the optimizer in state key {path!r} has {description}, but a function in "
                    "reshard gets only a state_dict. If it is equal on all ranks, list it and its "
                    "model in replicated_keys instead. Otherwise let the function assign a new "
                    'list to param_groups[index]["params"] on each rank'
                )
        return refusals


def _list_objects(optimizer: Any) -> list[Any]:
    return [v for group in optimizer.param_groups for v in (group["params"], *group["params"])]


def _name_parameters(objects: dict[str, Any]) -> dict[int, str]:
    return {
        id(parameter): f"{origin}/{name}"
        for origin, value in reversed(objects.items())
        if is_library_instance(value, "torch.nn", "Module") and "<" not in origin
        for name, parameter in value.named_parameters()
    }
