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


def find_rebound_parameter(structure: Structure, index: int, objects: dict[str, Any]) -> str | None:
    """Name a parameter of node `index` that steps have tied, untied or moved to another name.

    Args:
        objects: Those of the new process, by origin.
    """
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
        source = objects.get(structure.origins.get(value[0], ""))
        first_name = names_by_id.setdefault(id(initial[name]), name)
        is_moved = id(source) in initial_ids and source is not initial[name]
        if is_moved or names_by_node.setdefault(value, name) != first_name:
            return name
    return None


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
