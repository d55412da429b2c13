"""Reads snapshots of format version 1."""

from typing import Any

from stepmark.state.snapshot.format import Array, Composite, Structure, StructureV1
from stepmark.state.snapshot.paths import index_paths
from stepmark.state.snapshot.settings import encode_settings, list_settings


def migrate_structure(old: StructureV1, initial_objects: dict[str, Any]) -> Structure:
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
    settings = encode_settings(
        (path, scalar, node, index)
        for path, scalar, node, index in list_settings(old.nodes, old.state)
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
