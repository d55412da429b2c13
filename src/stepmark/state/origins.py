"""Decides which existing object each saved node is restored into."""

import functools
import sys
import weakref
from collections import Counter
from collections.abc import Callable
from typing import Any

from stepmark.errors import UsageError
from stepmark.state.containers import COLLECTIONS, CUSTOM_FACTORY, MAPPINGS
from stepmark.state.digests import compute_state_digests
from stepmark.state.format import Array, Composite, Node, Structure, Value
from stepmark.state.graph import STATE_DICT_KINDS, Graph
from stepmark.state.paths import index_paths


class Target:
    """The mutable objects of a live state, by key path."""

    def __init__(self, state: object, *, open_objects: bool = False) -> None:
        self.graph = Graph(is_target=True, open_objects=open_objects)
        self.root = self.graph.add_root("state", state)
        self.open_objects = open_objects

    @functools.cached_property
    def paths(self) -> dict[str, int]:
        graph = self.graph
        paths = index_paths(graph.nodes, self.root, open_objects=self.open_objects)
        return {
            path: index
            for path, index in paths.items()
            if id(graph.objects[index]) in graph.references
        }


class Origins:
    """Remembers the objects that the user's function put into `state` before the first step.

    Create it before `restore_state` and pass it to every `capture_state`. If two keys share an
    object on only one side of a restore, it tells which key the user's variables refer to. It
    also lets `capture_state` refuse objects that a later restore could not recreate.
    """

    def __init__(self, state: object) -> None:
        target = Target(state)
        self._entries: dict[int, tuple[str, Callable[[], object]]] = {}
        self._signatures: dict[str, tuple[int, object]] = {}
        self._arrays: dict[str, tuple[weakref.ref[Any], dict[str, int]]] = {}
        for path, index in target.paths.items():
            value, node = target.graph.objects[index], target.graph.nodes[index]
            self._entries.setdefault(id(value), (path, _create_reference(value)))
            if type(node) is Array and node.kind != "parameter":
                self._arrays[path] = (weakref.ref(value), compute_state_digests([value]))
            elif requires_target(node):
                self._signatures[path] = (index, _get_signature(node))

    def find_paths(self, graph: Graph, root: Value) -> dict[int, str]:
        """Return the initial key path of each node of `graph` that has one."""
        paths = {}
        for identity, (path, get_object) in list(self._entries.items()):
            reference = graph.references.get(identity)
            if reference and graph.objects[reference[0]] is get_object():
                paths[reference[0]] = path
            else:
                del self._entries[identity]
        required = [index for index, node in enumerate(graph.nodes) if requires_target(node)]
        if any(index not in paths for index in required):
            matches = _match_nodes(
                graph.nodes, index_paths(graph.nodes, root), paths, self._signatures
            )
            check_required_targets(graph.nodes, root, matches)
        return paths

    def find_constant_paths(self, graph: Graph, root: Value) -> list[str]:
        """Return the rebound keys whose initial array is unchanged and may still be read.

        A key is left out if a variable refers to its current array too. That variable may have
        started as the initial array, and then gets the restored values only through it.
        """
        rebound = [
            path
            for path, (get_array, digests) in self._arrays.items()
            if get_array() is not None
            and id(get_array()) not in graph.references
            and compute_state_digests([get_array()]) == digests
        ]
        if not rebound:
            return []
        paths = index_paths(graph.nodes, root)
        container_counts = Counter(
            item
            for node in graph.nodes
            if type(node) is Composite and (node.kind in MAPPINGS or node.kind in COLLECTIONS)
            for item in node.items
        )
        # The other two references are graph.objects and the argument of getrefcount.
        return [
            path
            for path in rebound
            if path not in paths
            or sys.getrefcount(graph.objects[paths[path]]) == container_counts[paths[path],] + 2
        ]


def _create_reference(value: object) -> Callable[[], object]:
    """Refer weakly where the type allows it, so that a rebound array is freed."""
    return weakref.ref(value) if type(value).__weakrefoffset__ else lambda: value


def requires_target(node: Node) -> bool:
    """Whether `node` involves user code, and so can be restored only into an existing object."""
    return type(node) is Composite and (
        node.kind in STATE_DICT_KINDS
        or (node.kind == "defaultdict" and node.detail == CUSTOM_FACTORY)
    )


def _get_signature(node: Node) -> object:
    if isinstance(node, Composite) and requires_target(node):
        return node.kind, node.detail
    return node.kind


def match_target(structure: Structure, target: Target) -> dict[int, int]:
    """Map saved node indexes to target node indexes, one to one."""
    signatures = {
        path: (index, _get_signature(target.graph.nodes[index]))
        for path, index in target.paths.items()
    }
    for path in structure.constant_paths:
        signatures.pop(path, None)
    paths = index_paths(structure.nodes, structure.state, open_objects=target.open_objects)
    matches = _match_nodes(structure.nodes, paths, structure.origins, signatures)
    check_required_targets(structure.nodes, structure.state, matches)
    return matches


def _match_nodes(
    nodes: list[Node],
    paths: dict[str, int],
    origins: dict[int, str],
    signatures: dict[str, tuple[int, object]],
) -> dict[int, int]:
    """Pair nodes with the object at the same key path. Origins break ties and follow moves."""
    candidates = [(index, signatures[path]) for path, index in paths.items() if path in signatures]
    original = {index: signatures[path] for index, path in origins.items() if path in signatures}
    confirmed = [pair for pair in candidates if original.get(pair[0]) == pair[1]]
    matches: dict[int, int] = {}
    claimed: set[int] = set()
    for index, (target_index, signature) in (*confirmed, *candidates, *original.items()):
        available = index not in matches and target_index not in claimed
        if available and _get_signature(nodes[index]) == signature:
            matches[index] = target_index
            claimed.add(target_index)
    return matches


def check_required_targets(nodes: list[Node], root: Value, matches: dict[int, Any]) -> None:
    for index, node in enumerate(nodes):
        if index not in matches and isinstance(node, Composite) and requires_target(node):
            paths = [path for path, found in index_paths(nodes, root).items() if found == index]
            location = f"state key {paths[0]!r}" if paths else "a state_dict or the cursor"
            description = (
                "defaultdict with a custom default_factory"
                if node.kind == "defaultdict"
                else f"{node.detail} object"
            )
            raise UsageError(
                f"{location} holds a {description}, but the initial state has no separate object "
                "of that type there to restore it into; create it before the first step, or "
                "store plain data such as its state_dict()"
            )
