"""Reads snapshots of format versions 1 and 2."""

import re
from collections.abc import Iterable, Iterator
from typing import Any

import msgspec
import xxhash

from stepmark.arguments import digest_arguments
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
from stepmark.state.snapshot.graph import Graph
from stepmark.state.snapshot.origins import Origins, Target
from stepmark.state.snapshot.outlines import PARENT_KINDS, Outliner, convert_to_hashable
from stepmark.state.snapshot.paths import (
    ATTRIBUTES,
    index_paths,
    is_subpath,
    join_path,
    list_children,
)
from stepmark.state.snapshot.portable_paths import find_portable_paths
from stepmark.state.snapshot.settings import Conflict

_MAX_SETTING_COUNT, _MAX_ITEM_COUNT = 1 << 16, 1000
"""The limits of the digests of initial scalars in version 2."""
_KEY_INDEX = re.compile(r"\('(?:enum|instance|parameter|tensor|module|global|reduced)', (\d+)\)")


def migrate_structure(old: Structure | StructureV1, initial_objects: dict[str, Any]) -> Structure:
    """Before version 3, all attributes of a module or optimizer were among its node's items."""
    structure = old if isinstance(old, Structure) else _migrate_version_1(old, initial_objects)
    arguments, separator, code = structure.program.rpartition(" ")
    structure.program = digest_arguments(arguments) + separator + code
    node: Any
    for index, node in enumerate(structure.nodes if initial_objects else ()):
        if node.kind in ("module", "optimizer") and len(node.items) > 3:
            values, deleted = (structure.nodes[item[0]] for item in node.items[2:4])
            assert isinstance(values, Composite) and isinstance(deleted, Composite)
            entries = dict(zip(values.keys, values.items, strict=True))
            values.keys = [key for key in entries if "<export>." not in str(key)]
            values.items = [entries[key] for key in values.keys]
            table = AttributeTable(index, node.items[2], list(map(str, deleted.items)))
            structure.attributes.append(table)
    return structure


def apply_new_settings(structure: Structure, graph: Graph, root: Value) -> list[Conflict]:
    """Replace the saved scalars that differ in `graph`, the new process's initial state.

    Before version 3, a snapshot has digests of its own initial scalars in place of an outline.
    """
    earlier, conflicts = _decode_settings(structure), []
    changed = {
        path: scalar
        for path, scalar, _, _ in _list_settings(graph.nodes, root, graph.tables)
        if earlier.get(_hash_value(path)) not in (None, _hash_value(scalar))
    }
    for path, saved, node, index in _list_settings(structure.nodes, structure.state):
        if path in changed and saved != changed[path]:
            if _hash_value(saved) == earlier[_hash_value(path)]:
                node.items[index] = changed[path]
            else:
                conflicts.append(Conflict(path, changed[path]))
        elif path.removesuffix("lr") + "initial_lr" in changed:
            is_scheduled = _hash_value(saved) != earlier.get(_hash_value(path))
            conflicts += [Conflict(path, saved)] if is_scheduled else []
    return conflicts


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


def list_unverified_settings(structure: Structure, target: Target, saved: Outliner) -> list[str]:
    """Return the key paths that differ in `target`, where version 2 does not show the cause."""
    graph, earlier = target.graph, _decode_settings(structure)
    new_roots, saved_roots = (
        (graph.nodes, target.root, graph.tables),
        (structure.nodes, structure.state),
    )
    changed = {
        path: scalar
        for path, scalar, _, _ in _list_settings(*new_roots)
        if earlier.get(_hash_value(path)) != _hash_value(scalar)
    }
    new, saved_indexes = Outliner(graph.nodes, graph.get_object), dict(_list_parents(*saved_roots))
    paths: list[str] = []
    for path, index in _list_parents(*new_roots):
        if (saved_index := saved_indexes.get(path)) is None:
            continue
        is_unknown = _is_large(graph.nodes[index], path) or (
            _is_large(structure.nodes[saved_index], path)
            and any(not path or is_subpath(other, path) for other in changed)
        )
        if is_unknown and not _read_entries(new, index) <= _read_entries(saved, saved_index):
            paths.append(path)
    if len(earlier) >= _MAX_SETTING_COUNT:
        for path, scalar, _, _ in _list_settings(*saved_roots):
            if changed.get(path, scalar) != scalar and _hash_value(path) not in earlier:
                paths.append(path)
    return paths


def classify_added_keys(structure: Structure, target: Target, keys: list[Any]) -> dict[Any, bool]:
    """Return the `keys` that no step is known to have deleted, and whether each is surely new."""
    graph, earlier = target.graph, _decode_settings(structure)
    if not keys:
        return {}
    paths = [path for path, *_ in _list_settings(graph.nodes, target.root)]
    initial_paths = [*structure.origins.values(), *(p for p in paths if _hash_value(p) in earlier)]
    large = [p for p, i in _list_parents(graph.nodes, target.root) if _is_large(graph.nodes[i], p)]
    is_complete = len(earlier) < _MAX_SETTING_COUNT and "" not in large
    # The snapshot would have a digest for each of these if the earlier program had it.
    paths = [p for p in paths if is_complete and not any(is_subpath(p, other) for other in large)]
    return {
        key: any(is_subpath(other, path) for other in paths)
        for key in keys
        for path in [join_path("", key)]
        if not any(is_subpath(initial, path) for initial in initial_paths)
    }


def _decode_settings(structure: Structure) -> dict[bytes, bytes]:
    data = structure.settings
    return {data[i : i + 8]: data[i + 8 : i + 16] for i in range(0, len(data), 16)}


def _is_large(node: Any, path: str) -> bool:
    """Whether version 2 has no digests of the scalars in this container."""
    return bool(node.packed) or (
        len(node.items) > _MAX_ITEM_COUNT and not path.endswith(ATTRIBUTES)
    )


def _read_entries(outliner: Outliner, index: int) -> Any:
    return convert_to_hashable(outliner.create_outline((index,), repeats_aliases=True))[1]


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
