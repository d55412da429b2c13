"""Reads and edits the parts of a module's node that its `state_dict` omits."""

from collections.abc import Collection
from typing import Any

from stepmark.state.resharding.parts import get_text
from stepmark.state.snapshot.format import Composite, Structure, Value, get_node_index
from stepmark.state.snapshot.paths import join_attribute_path, list_children


def list_entries(structure: Structure, value: Value) -> dict[str, Value]:
    """Return those of a dict with string keys. A packed one lacks its plain values."""
    if type(value) is not tuple:
        return {}
    return dict(list_children(structure.nodes, structure.nodes[value[0]], ""))


def list_runtime_values(structure: Structure, index: int, field: str) -> dict[str, Value]:
    """Return the "parameters" or "buffers" of the node `index`, if that is a module."""
    node: Any = structure.nodes[index]
    if node.kind != "module":
        return {}
    return list_entries(structure, list_entries(structure, node.items[1])[field])


def find_rebound_parameter(
    structure: Structure, index: int, objects: dict[str, Any], keys: Collection[str]
) -> str | None:
    """Name a parameter of node `index` that steps have tied, untied or moved to another name.

    Args:
        objects: Those of the new process, by origin.
        keys: Those in `reshard`. The positions in such an optimizer may depend on the rank.
    """
    optimizer_prefixes = tuple(f"{key}<runtime>[" for key in keys)
    module = objects.get(structure.origins[index])
    saved = list_runtime_values(structure, index, "parameters")
    if not (saved and module is not None and hasattr(module, "named_parameters")):
        return None
    initial = dict(module.named_parameters(remove_duplicate=False))
    initial_ids = set(map(id, initial.values()))
    names_by_node: dict[Value, str] = {}
    names_by_id: dict[int, str] = {}
    for name, value in saved.items():
        if type(value) is not tuple or name not in initial:
            continue
        origin = structure.origins.get(value[0], "")
        source = None if origin.startswith(optimizer_prefixes) else objects.get(origin)
        first_name = names_by_id.setdefault(id(initial[name]), name)
        is_moved = id(source) in initial_ids and source is not initial[name]
        if is_moved or names_by_node.setdefault(value, name) != first_name:
            return name
    return None


def list_parameter_slots(structure: Structure, index: int, target: Any) -> list[tuple[int, Any]]:
    """Pair the parameter nodes of a module or optimizer with those of `target` at their positions.

    Optimizer groups of unequal length are left to `load_state_dict`.
    """
    nodes: list[Any] = structure.nodes
    pairs: list[tuple[Value, Any]] = []
    if nodes[index].kind == "module" and hasattr(target, "named_parameters"):
        saved = list_runtime_values(structure, index, "parameters")
        initial = target.named_parameters(remove_duplicate=False)
        pairs += ((saved.get(name), parameter) for name, parameter in initial)
    elif nodes[index].kind == "optimizer" and hasattr(target, "param_groups"):
        saved_groups = nodes[nodes[index].items[1][0]].items
        for value, group in zip(saved_groups, target.param_groups, strict=False):
            if len(items := nodes[value[0]].items) == len(group["params"]):
                pairs += zip(items, group["params"], strict=True)
    return [(value[0], parameter) for value, parameter in pairs if type(value) is tuple]


def rename_parameter_origins(
    structure: Structure, keys: Collection[str], objects: dict[str, Any]
) -> None:
    """Name a module's parameters after it, if an optimizer in `keys` has others at their origins.

    An optimizer that precedes the module in the state gives them their origins, and its parameters
    may depend on the rank. `objects` are those of the new process, by origin.
    """
    nodes: list[Any] = structure.nodes
    origins, optimizer_prefixes = structure.origins, tuple(f"{key}<runtime>[" for key in keys)
    paths: dict[int, list[str]] = {}
    for index, origin in origins.items() if keys else ():
        if nodes[index].kind == "module" and not nodes[index].items[3:]:
            for name, value in list_runtime_values(structure, index, "parameters").items():
                if (path := f"{origin}<runtime>/parameters/{name}") in objects:
                    paths.setdefault(get_node_index(value), []).append(path)
    for index, candidates in paths.items():
        origin = origins.get(index, "")
        is_other = all(objects.get(origin) is not objects[path] for path in candidates)
        if is_other and origin.startswith(optimizer_prefixes):
            origins[index] = candidates[0]
            if (gradient := get_node_index(getattr(nodes[index], "grad", None))) in origins:
                origins[gradient] = origins[gradient].replace(origin, candidates[0], 1)


def list_attributes(structure: Structure, index: int) -> dict[str, Value]:
    nodes: list[Any] = [
        structure.nodes[t.values[0]] for t in structure.attributes if t.owner == index
    ]
    return {
        get_text(structure, key): value
        for node in nodes
        for key, value in zip(node.keys, node.items, strict=True)
    }


def add_unlisted_buffers(structure: Structure, index: int) -> None:
    """Add the buffers that the `state_dict` of module `index` omits to its attributes."""
    nodes: list[Any] = structure.nodes
    if nodes[index].kind != "module":
        return
    state_dict = list_entries(structure, nodes[index].items[0])
    listed_values = set(state_dict.values())
    for node in (nodes[table.values[0]] for table in structure.attributes if table.owner == index):
        for name, value in list_runtime_values(structure, index, "buffers").items():
            if value is not None and name not in state_dict and value not in listed_values:
                node.keys, node.items = [*node.keys, name], [*node.items, value]


def reset_buffers(structure: Structure, names: Collection[str], objects: dict[str, Any]) -> None:
    """Let the buffers in `names` refer to those of the new process. `objects` is by origin."""
    for index, origin in list(structure.origins.items()) if names else ():
        for name, value in list_runtime_values(structure, index, "buffers").items():
            if value is None or f"state/{join_attribute_path(origin, name)}" not in names:
                continue
            path = f"{origin}<runtime>/buffers/{name}".removeprefix("/")
            if path in objects:
                structure.nodes[get_node_index(value)] = Composite("reference", [], [], name)
                structure.origins[get_node_index(value)] = path
