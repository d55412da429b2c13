"""Decides which values of a snapshot the new ranks may copy, and refuses the others by key."""

import json
import sys
from collections.abc import Collection
from typing import Any

from stepmark.errors import MismatchError
from stepmark.state.codec.containers import MAPPINGS
from stepmark.state.resharding.parts import OldSnapshot, list_descendants
from stepmark.state.snapshot.consent import format_keys
from stepmark.state.snapshot.format import Composite, Structure, Value, get_node_index
from stepmark.state.snapshot.origins import Origins
from stepmark.state.snapshot.paths import list_children

_BRANCH_KINDS = {*MAPPINGS, "list", "tuple", "namedtuple", "deque", "instance"}


def check_coverage(
    snapshot: OldSnapshot,
    origins: Origins,
    replicated_keys: Collection[str],
    resharded_keys: Collection[str],
) -> set[int]:
    """Refuse each value that no rule covers. Equal values alone may be counters of each rank.

    Returns:
        The nodes that old rank 0 supplies although the other ranks may differ.
    """
    structure, rank_count = snapshot.structure, snapshot.parts.rank_count
    leaves = _list_leaves(structure, {*replicated_keys, *resharded_keys})
    declared = [value for path, value in leaves.items() if path in replicated_keys]
    declared_indexes = list_descendants(structure, declared)
    covered, broadcast_indexes = set(declared_indexes), set[int]()
    if "torch" in sys.modules:
        from stepmark.state.resharding.models import cover_models

        broadcast_indexes = cover_models(structure, origins, rank_count, covered)
    covered_paths = {*replicated_keys, *resharded_keys}
    covered_paths |= {path for path, value in leaves.items() if get_node_index(value) in covered}
    if paths := _list_uncovered_paths(structure, covered_paths, leaves):
        keys = json.dumps([*replicated_keys, *paths[:8]], ensure_ascii=False)
        raise MismatchError(
            f"no rule gives the new ranks a value for state key {format_keys(paths)}. If every "
            f"rank must have the same value at any worker count, pass replicated_keys={keys} to "
            "worker.steps. For a value that belongs to its rank, such as a count of the rank's "
            f"own records, pass reshard={{{paths[0]!r}: function}}"
        )
    if "torch" in sys.modules:
        from stepmark.state.resharding.module_values import check_module_values

        safe_indexes = declared_indexes | broadcast_indexes
        check_module_values(snapshot, origins, replicated_keys, resharded_keys, safe_indexes)
    return broadcast_indexes


def _list_leaves(structure: Structure, keys: Collection[str]) -> dict[str, Value]:
    """Return the values at `keys`, and outside them all that is not a plain container."""
    leaves, visited_indexes = {}, set()
    pending: list[tuple[str, Any]] = [("", structure.state)]
    while pending:
        path, value = pending.pop()
        node = structure.nodes[value[0]] if type(value) is tuple else None
        is_branch = isinstance(node, Composite) and node.kind in _BRANCH_KINDS and not node.packed
        if path in keys or not (node and is_branch) or (path and not getattr(node, "items", ())):
            leaves[path] = value
        elif value not in visited_indexes:  # Its first key path decides for its aliases.
            visited_indexes.add(value)
            children = list_children(structure.nodes, node, path)
            pending += reversed([c for c in children if not c[0].endswith("<factory>")])
    return leaves


def _list_uncovered_paths(
    structure: Structure, covered_paths: set[str], leaves: dict[str, Value]
) -> list[str]:
    """Name a whole top-level key if nothing in it is covered."""
    root: Any = structure.nodes[get_node_index(structure.state)]
    uncovered = dict.fromkeys(path for path in leaves if path not in covered_paths)
    if not uncovered or "" in uncovered:
        return list(uncovered)
    paths = []
    for key, _ in list_children(structure.nodes, root, ""):
        prefixes = (f"{key}/", f"{key}[", f"{key}<")
        inner = [path for path in leaves if path == key or path.startswith(prefixes)]
        inner_uncovered = [path for path in inner if path in uncovered]
        paths += [key] if inner and inner == inner_uncovered else inner_uncovered
    return paths
