"""Lets changed arguments or code reach the settings that a module keeps in its attributes.

A restore overwrites attributes, and so also the `args` or configuration object that a model refers
to. A scalar that no step has changed is a setting. If the job's arguments or code differ from the
snapshot's, it keeps the value that the new ones have given it.
"""

from collections.abc import Iterator

from stepmark.state.format import Composite, Node, Structure, Value
from stepmark.state.paths import ATTRIBUTES

MAX_FIELD_COUNT = 1000
"""A larger dict or object is data, such as a vocabulary."""
Scalars = dict[Value, Value]


def read_scalars(nodes: list[Node], paths: dict[int, str]) -> dict[str, Scalars]:
    """Return the scalar fields of each attribute table, and of the dicts and objects in it."""
    return {path: _get_scalars(node) for _, path, node in _list_tables(nodes, paths)}


def find_changed_fields(
    nodes: list[Node], origins: dict[int, str], initial: dict[str, Scalars]
) -> dict[int, list[Value]]:
    """Return the keys of the scalars that differ from `initial`, by the index of their node."""
    return {
        index: [key for key, _ in _get_scalars(node).items() - initial[path].items()]
        for index, path, node in _list_tables(nodes, origins)
        if path in initial
    }


def merge_settings(structure: Structure, initial: dict[str, Scalars], program: str) -> None:
    """Put the settings of a changed program into `structure`, and the result into `initial`.

    A module-level model starts a later generation with values that steps have changed, so only the
    snapshot knows which scalars are settings.
    """
    for index, path, node in _list_tables(structure.nodes, structure.origins):
        if index in structure.changed_fields and path in initial:
            saved, changed_keys = _get_scalars(node), set(structure.changed_fields[index])
            current = initial[path] if program != structure.program else {}
            settings = {k: current.get(k, saved[k]) for k in saved if k not in changed_keys}
            node.items = list(map(settings.get, node.keys, node.items))
            initial[path] = {k: v for k, v in initial[path].items() if k not in saved} | settings


def _list_tables(nodes: list[Node], paths: dict[int, str]) -> Iterator[tuple[int, str, Composite]]:
    for index, path in paths.items():
        if type(node := nodes[index]) is not Composite:
            continue
        if node.kind in ("module", "optimizer") and len(node.items) > 2:
            reference = node.items[2]
            if type(reference) is tuple and type(table := nodes[reference[0]]) is Composite:
                yield reference[0], path + ATTRIBUTES, table
        elif ATTRIBUTES in path and 0 < len(node.keys) <= MAX_FIELD_COUNT:
            yield index, path, node


def _get_scalars(node: Composite) -> Scalars:
    return {
        key: item
        for key, item in zip(node.keys, node.items, strict=True)
        if type(key) is str and type(item) is not tuple
    }
