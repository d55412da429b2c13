"""Decides which existing object each saved node is restored into."""

import functools
from collections.abc import Callable
from typing import Any

from stepmark.errors import UsageError
from stepmark.state.collector import suspend_garbage_collection
from stepmark.state.constants import ConstantTracker, create_reference
from stepmark.state.containers import CUSTOM_FACTORY
from stepmark.state.foreign import FOREIGN_KINDS
from stepmark.state.format import Composite, Node, Structure, Value
from stepmark.state.graph import STATE_DICT_KINDS, Graph
from stepmark.state.paths import get_first_paths, index_paths, list_child_prefixes
from stepmark.state.settings import read_scalars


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
            or graph.nodes[index].kind == "reference"
        }


class Origins:
    """Remembers the objects that the user's function put into `state` before the first step.

    Create it before `restore_state` and pass it to every `capture_state`. If two keys share an
    object on only one side of a restore, it tells which key the user's variables refer to. It
    also lets `capture_state` refuse objects that a later restore could not recreate.
    `program` identifies the job's arguments and code.
    """

    @suspend_garbage_collection()
    def __init__(self, state: object, program: str = "") -> None:
        target = Target(state)
        self.program = program
        self.scalars = read_scalars(target.graph.nodes, get_first_paths(target.paths))
        self._entries: dict[int, tuple[str, Callable[[], object]]] = {}
        self._signatures: dict[str, tuple[int, object]] = {}
        self._foreign_objects: dict[int, tuple[str, object]] = {}
        self._constants = ConstantTracker(target.graph, target.paths)
        for path, index in target.paths.items():
            value, node = target.graph.objects[index], target.graph.nodes[index]
            if node.kind == "reference":
                self._foreign_objects.setdefault(id(value), (path, value))
                continue
            self._entries.setdefault(id(value), (path, create_reference(value)))
            if requires_target(node):
                self._signatures[path] = (index, _get_signature(target.graph.nodes, index))

    def find_paths(self, graph: Graph, root: Value) -> dict[int, str]:
        """Return the initial key path of each node that has one. Marks new objects "unsaved"."""
        paths = {}
        for identity, (path, get_object) in list(self._entries.items()):
            reference = graph.references.get(identity)
            if reference and graph.objects[reference[0]] is get_object():
                paths[reference[0]] = path
            else:
                del self._entries[identity]
        if held_nodes := self._constants.find_held_nodes(graph, root):
            paths = {index: path for index, path in paths.items() if path not in held_nodes}
            paths.update({index: path for path, index in held_nodes.items()})
        for identity, (index,) in graph.foreign_references.items():
            if identity in self._foreign_objects:
                paths[index] = self._foreign_objects[identity][0]
            else:
                graph.nodes[index].kind = "unsaved"
        required = [index for index, node in enumerate(graph.nodes) if requires_target(node)]
        if any(index not in paths for index in required):
            matches = _match_nodes(
                graph.nodes, index_paths(graph.nodes, root), paths, self._signatures
            )
            check_required_targets(graph.nodes, root, matches)
        return paths

    def find_constant_paths(self, graph: Graph, root: Value) -> list[str]:
        """Call after `find_paths`, which releases the objects that have left the state."""
        return self._constants.find_paths(graph, root)


def requires_target(node: Node) -> bool:
    """Whether `node` involves user code, and so can be restored only into an existing object."""
    return type(node) is Composite and (
        node.kind in STATE_DICT_KINDS
        or (node.kind == "defaultdict" and node.detail == CUSTOM_FACTORY)
    )


def _get_signature(nodes: list[Node], index: int) -> object:
    node = nodes[index]
    if type(node) is Composite and (requires_target(node) or node.kind in FOREIGN_KINDS):
        return node.kind, nodes[node.detail[0]] if type(node.detail) is tuple else node.detail
    return node.kind


def match_target(structure: Structure, target: Target) -> dict[int, int]:
    """Map saved node indexes to target node indexes, one to one."""
    constants = _find_constants(structure, target) if structure.constant_paths else set()
    signatures = {
        path: (index, _get_signature(target.graph.nodes, index))
        for path, index in target.paths.items()
        if index not in constants
    }
    paths = index_paths(structure.nodes, structure.state, open_objects=target.open_objects)
    matches = _match_nodes(structure.nodes, paths, structure.origins, signatures)
    check_required_targets(structure.nodes, structure.state, matches)
    return matches


def _find_constants(structure: Structure, target: Target) -> set[int]:
    """Return the target nodes at or below a constant path that are no longer in the state."""
    constant_paths = set(structure.constant_paths)
    prefixes = list_child_prefixes(constant_paths)
    return {
        index
        for path, index in target.paths.items()
        if path in constant_paths or path.startswith(prefixes)
    } - {target.paths.get(path) for path in structure.origins.values()}


def _match_nodes(
    nodes: list[Node],
    paths: dict[str, int],
    origins: dict[int, str],
    signatures: dict[str, tuple[int, object]],
) -> dict[int, int]:
    """Pair nodes with the object at the same key path. Origins break ties and follow moves."""
    candidates = [
        (index, signatures[path])
        for path, index in paths.items()
        if path in signatures and not (nodes[index].kind == "reference" and index in origins)
    ]
    original = {index: signatures[path] for index, path in origins.items() if path in signatures}
    confirmed = [pair for pair in candidates if original.get(pair[0]) == pair[1]]
    matches: dict[int, int] = {}
    claimed: set[int] = set()
    for index, (target_index, signature) in (*confirmed, *candidates, *original.items()):
        available = index not in matches and target_index not in claimed
        if available and _get_signature(nodes, index) == signature:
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
