"""Reads snapshots of format versions 1 and 2."""

import re
from collections.abc import Iterable, Iterator
from typing import Any

import msgspec
import xxhash

from stepmark.arguments import digest_arguments
from stepmark.errors import MismatchError
from stepmark.state.snapshot.consent import STATE_CHANGE
from stepmark.state.snapshot.format import (
    Array,
    AttributeTable,
    Composite,
    Node,
    Scalar,
    Structure,
    StructureV1,
    Value,
)
from stepmark.state.snapshot.origins import Origins, Target
from stepmark.state.snapshot.outlines import PARENT_KINDS
from stepmark.state.snapshot.paths import (
    ATTRIBUTES,
    index_paths,
    list_children,
)
from stepmark.state.snapshot.portable_paths import find_portable_paths

_KEY_INDEX = re.compile(r"\('(?:enum|instance|parameter|tensor|module|global|reduced)', (\d+)\)")


def migrate_structure(old: Structure | StructureV1, initial_objects: dict[str, Any]) -> Structure:
    """Before version 3, all attributes of a module or optimizer were among its node's items."""
    structure = old if isinstance(old, Structure) else _migrate_version_1(old, initial_objects)
    arguments, separator, code = structure.program.rpartition(" ")
    structure.program = digest_arguments(arguments) + separator + code
    node: Any
    for index, node in enumerate(
        structure.nodes if initial_objects and not structure.outlines else ()
    ):
        if node.kind in ("module", "optimizer") and len(node.items) > 3:
            values, deleted = (structure.nodes[item[0]] for item in node.items[2:4])
            assert isinstance(values, Composite) and isinstance(deleted, Composite)
            entries = dict(zip(values.keys, values.items, strict=True))
            values.keys = [key for key in entries if "<export>." not in str(key)]
            values.items = [entries[key] for key in values.keys]
            table = AttributeTable(index, node.items[2], list(map(str, deleted.items)))
            structure.attributes.append(table)
            del node.items[2:]  # Later formats have other items there.
    return structure


def check_changed_program(structure: Structure, target: Target, is_confirmed: bool) -> None:
    """Before version 3, a snapshot has digests of some initial scalars in place of an outline."""
    data, graph = structure.settings, target.graph
    earlier = {data[i : i + 8]: data[i + 8 : i + 16] for i in range(0, len(data), 16)}
    saved = {
        path: scalar for path, scalar, _, _ in _list_settings(structure.nodes, structure.state)
    }
    for path, scalar, _, _ in _list_settings(graph.nodes, target.root, graph.tables):
        is_changed = earlier.get(_hash_value(path)) not in (None, _hash_value(scalar))
        if is_changed and saved.get(path, scalar) != scalar:
            raise MismatchError(
                f"the changed arguments or code start state key {path!r} at another value than in "
                "this checkpoint of a release before 0.3.0; make that change after the next "
                "checkpoint"
            )
    if not is_confirmed:
        raise MismatchError(
            "this checkpoint of a release before 0.3.0 does not show whether the changed arguments "
            "or code alter the initial state. Make such a change after the next checkpoint. To "
            f"resume with the saved keys and values, add --allow-change {STATE_CHANGE}"
        )


def infer_portable_paths(structure: Structure, origins: Origins) -> dict[str, str]:
    """Before version 3, an object has one only if it has kept its key, and the keys their order."""
    new_paths = origins.portable_paths
    saved = {i: o for i, o in structure.origins.items() if _KEY_INDEX.search(o) or o in new_paths}
    initial_keys, is_same_program = _list_keys(saved.values()), structure.program == origins.program
    if not saved or (is_same_program and initial_keys in ([], _list_keys(new_paths))):
        return {}
    roots = structure.nodes, structure.state, structure.attributes
    indexes, paths = index_paths(*roots), find_portable_paths(*roots)
    # Nodes that the steps have added shift the indexes of the keys, and keep their order.
    keys = _list_keys(paths)
    shifted = dict(zip(initial_keys, keys, strict=True)) if len(keys) == len(initial_keys) else {}
    unmoved = {
        path: origin
        for index, origin in saved.items()
        if indexes.get(path := _KEY_INDEX.sub(lambda m: shifted.get(m[0], m[0]), origin)) == index
    }
    inferred = {unmoved[path]: paths.get(path, path) for path in indexes if path in unmoved}
    positions = {path: i for i, path in enumerate(dict.fromkeys(new_paths.values()))}
    order = [positions[path] for path in inferred.values() if path and path in positions]
    return dict.fromkeys(saved.values(), "") | (inferred if order == sorted(order) else {})


def _list_keys(paths: Iterable[str]) -> list[str]:
    """Return the keys in `paths` that have a node index, in the order of that."""
    matches = {int(match[1]): match[0] for path in paths for match in _KEY_INDEX.finditer(path)}
    return [matches[index] for index in sorted(matches)]


def _list_settings(
    nodes: list[Node], root: Value, tables: Iterable[AttributeTable] = ()
) -> Iterator[tuple[str, Any, Composite, int]]:
    """Yield each scalar's key path and value, and the node and index that hold it."""
    for path, parent in _list_parents(nodes, root, tables):
        node: Any = nodes[parent]
        children = () if node.packed else list_children(nodes, node, path)
        for index, (child_path, child) in enumerate(children):
            scalar = nodes[child[0]] if type(child) is tuple else child
            if type(scalar) is Scalar or type(child) is not tuple:
                yield child_path, scalar, node, index


def _list_parents(
    nodes: list[Node], root: Value, tables: Iterable[AttributeTable] = ()
) -> Iterator[tuple[str, int]]:
    """Yield the key path and the index of each node that may hold a setting, breadth first."""
    pending, visited = [("", root)], set()
    for path, value in pending:
        if type(value) is not tuple or value in visited:
            continue
        visited.add(value)
        node = nodes[value[0]]
        if type(node) is not Composite or node.kind not in PARENT_KINDS:
            continue
        yield path, value[0]
        pending += () if node.packed else list_children(nodes, node, path, include_inline=False)
        pending += [
            (path + ATTRIBUTES, table.values) for table in tables if (table.owner,) == value
        ]


def _hash_value(value: object) -> bytes:
    return xxhash.xxh3_64_digest(msgspec.msgpack.encode(value))


def _migrate_version_1(old: StructureV1, initial_objects: dict[str, Any]) -> Structure:
    """Version 1 has no variables, and relies on refilling whatever is at a node's key path.

    Its `constant_paths` name the initial objects that a variable still reads.
    """
    prefixes = tuple(path + separator for path in old.constant_paths for separator in "/[")
    candidates = [
        (index, path)
        for path, index in index_paths(old.nodes, old.state).items()
        if path in initial_objects and path not in old.constant_paths
        if not path.startswith(prefixes) and old.nodes[index].kind != "reference"
    ]
    original = {i: path for i, path in old.origins.items() if path in initial_objects}
    confirmed = [
        (index, path)
        for index, path in candidates
        if index in original and initial_objects[original[index]] is initial_objects[path]
    ]
    origins: dict[int, str] = {}
    claimed_ids = set()
    for index, path in (*confirmed, *candidates, *original.items()):
        node, value = old.nodes[index], initial_objects[path]
        if index not in origins and id(value) not in claimed_ids:
            origins[index] = path
            claimed_ids.add(id(value))
            if type(node) is Array:  # The field was whether the array is a slice of its base.
                base = getattr(value, "base", getattr(value, "_base", None))
                is_slice = getattr(base, "nbytes", 0) > getattr(value, "nbytes", 0)
                node.has_new_memory = is_slice and not node.has_new_memory
    changed_keys = {id(old.nodes[index]): keys for index, keys in old.changed_fields.items()}
    settings = b"".join(
        _hash_value(path) + _hash_value(scalar)
        for path, scalar, node, index in _list_settings(old.nodes, old.state)
        if id(node) in changed_keys and node.keys[index] not in changed_keys[id(node)]
    )
    callables = {
        path: "hooks that were added or removed"
        for index, path in origins.items()
        if type(node := old.nodes[index]) is Composite and node.kind == "module"
        if any(node.items[4:])
    }
    roots = old.state, old.cursor, old.global_generators
    return Structure(old.nodes, old.regions, *roots, origins, old.program, settings, [], callables)
