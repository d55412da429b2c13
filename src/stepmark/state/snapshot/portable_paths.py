"""Key paths that stay valid when changed code adds or reorders entries.

An origin has a node index for a key that is an object, and a position for a member of a set. A
portable path has that object's own key path instead, or else a digest of its class and fields.
See journal/object-keys.md.
"""

from collections import Counter
from typing import Any

from stepmark.state.codec.containers import MAPPINGS, SET_KINDS, compute_sort_key
from stepmark.state.snapshot.format import (
    Array,
    AttributeTable,
    Composite,
    Node,
    Scalar,
    Value,
    list_reachable,
)
from stepmark.state.snapshot.graph import IMMUTABLE_KINDS, Graph
from stepmark.state.snapshot.outlines import hash_scalar
from stepmark.state.snapshot.paths import get_first_paths, index_paths

_CONSTANT_KINDS = {*IMMUTABLE_KINDS, "enum", "global"}


def find_portable_paths(
    nodes: list[Node], root: Value, tables: list[AttributeTable]
) -> dict[str, str]:
    """Return the portable path for each key path that is none. It is empty for ambiguous keys."""
    keys_by_index = {
        index: node.keys or node.items
        for index, node in enumerate(nodes)
        if type(node) is Composite and (node.kind in MAPPINGS or node.kind in SET_KINDS)
        if not node.packed and any(_is_object(nodes, key) for key in node.keys or node.items)
    }
    if not keys_by_index:
        return {}
    renamed = [Composite("dict", []) if i in keys_by_index else n for i, n in enumerate(nodes)]
    own_paths = get_first_paths(index_paths(renamed, root, tables))
    roots = [key for keys in keys_by_index.values() for key in keys if type(key) is tuple]
    names = _name_nodes(nodes, list_reachable(nodes, roots), own_paths)
    for index, keys in keys_by_index.items():
        node: Any = nodes[index]
        key_names = [f"<key {names.get(key, key)!r}>" for key in keys]
        counts = Counter(key_names)
        entries = {
            name + suffix: child
            for name, key, item in zip(key_names, keys, node.items, strict=True)
            for suffix, child in (("", item), ("<key>", key))
            if counts[name] == 1
        }
        renamed[index] = Composite("dict", list(entries.values()), list(entries))
    portable = index_paths(renamed, root, tables)
    first_paths = get_first_paths(portable) | own_paths
    paths = index_paths(nodes, root, tables).items()
    return {path: first_paths.get(index, "") for path, index in paths if path not in portable}


def list_unordered_members(graph: Graph) -> list[Any]:
    """Return the objects in the sets whose members may be sorted otherwise in another process."""
    roots: list[Any] = []
    for node, value in zip(graph.nodes, graph.objects, strict=True):
        if type(node) is Composite and node.kind in SET_KINDS:
            members = [item for item in node.items if _is_object(graph.nodes, item)]
            keys = [compute_sort_key(graph.get_object(member)) for member in members]
            if len(value) > 1 and (len(set(keys)) < len(keys) or " at 0x" in "".join(keys)):
                roots += members
    indexes = sorted(list_reachable(graph.nodes, roots))
    return [graph.objects[i] for i in indexes if graph.nodes[i].kind not in _CONSTANT_KINDS]


def _is_object(nodes: list[Node], key: Value) -> bool:
    if type(key) is not tuple or type(node := nodes[key[0]]) is Scalar or node.kind == "bytes":
        return False
    if type(node) is Composite and node.kind in ("tuple", "namedtuple", "frozenset", "value"):
        return any(_is_object(nodes, item) for item in node.items)
    return True


def _name_nodes(nodes: list[Node], indexes: set[int], paths: dict[int, str]) -> dict[Value, object]:
    names: dict[Value, object] = {}
    for index in sorted(indexes):
        node = nodes[index]
        if index in paths and type(node) is not Scalar and node.kind not in _CONSTANT_KINDS:
            parts: object = paths[index]
        elif type(node) is Composite:
            detail = None if node.kind in (*SET_KINDS, "cycle") else node.detail
            parts = node.kind, [names.get(v, v) for v in (detail, *node.keys, *node.items)]
        else:
            parts = [node.kind] if type(node) is Array else node
        names[index,] = hash_scalar(parts).value
    return names
