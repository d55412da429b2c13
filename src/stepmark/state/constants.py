"""Finds the initial objects that a restore must not overwrite, because variables still read them.

These two loops start from the same objects and need opposite restores:

    state["w"] = state["w"] + initial    # `initial` must keep its values
    state["w"] = w = w + 1               # `w` must receive the restored values

The variables that referred to the initial object tell them apart. Those on the call stack are
followed by name. Other references, such as attributes and list items, are only counted.
"""

import functools
import sys
import weakref
from collections import Counter
from collections.abc import Callable
from typing import Any, NamedTuple

from stepmark.errors import UsageError
from stepmark.state.containers import COLLECTIONS, MAPPINGS
from stepmark.state.digests import compute_state_digests
from stepmark.state.foreign import get_fields
from stepmark.state.format import Composite, Value
from stepmark.state.graph import Graph
from stepmark.state.paths import index_paths, list_child_prefixes
from stepmark.state.variables import Variable, group_by_object, is_live, read_variables

_ARRAY_KINDS = ("ndarray", "tensor")
_TRACKED_KINDS = {*_ARRAY_KINDS, *MAPPINGS, "list", "set", "deque", "instance"}
_UNNAMED_HOLDER = "an object outside the state (an attribute, an item or a closure variable)"
_PARENT_KINDS = {*MAPPINGS, *COLLECTIONS, "namedtuple", "instance"}


class _Initial(NamedTuple):
    kind: str
    get_object: Callable[[], Any]
    fingerprint: object
    # Only those that the loop or later code may load before it assigns them.
    variables: list[Variable]
    has_other_references: bool


class ConstantTracker:
    """Follows the initial arrays and containers that something outside the state refers to."""

    def __init__(self, graph: Graph, paths: dict[str, int]) -> None:
        parent_counts = _count_parents(graph)
        reference_counts = {
            path: count
            for path, index in paths.items()
            if path
            and graph.nodes[index].kind in _TRACKED_KINDS
            and (count := _count_outside_references(graph, index, parent_counts)) > 0
        }
        variables = read_variables() if reference_counts else {}
        variables_by_object = group_by_object(variables)
        self._initials: dict[str, _Initial] = {}
        for path, count in reference_counts.items():
            value, kind = graph.objects[paths[path]], graph.nodes[paths[path]].kind
            names = variables_by_object.get(id(value), [])
            self._initials[path] = _Initial(
                kind,
                create_reference(value),
                _compute_fingerprint(kind, value),
                [name for name in names if is_live(name, variables[name])],
                count > len(names),
            )
        paths_by_index: dict[int, list[str]] = {}
        for path in reference_counts:
            paths_by_index.setdefault(paths[path], []).append(path)
        # The keys that start as one object, with its live variables and has_other_references.
        self._shared_keys = [
            (
                group,
                self._initials[group[0]].variables,
                self._initials[group[0]].has_other_references,
            )
            for group in paths_by_index.values()
            if len(group) > 1
        ]

    def find_held_nodes(self, graph: Graph, root: Value) -> dict[str, int]:
        """For keys that started as one object, find the node that its outside holders now have.

        That node must be restored into the initial object. The result is by the first key's path.
        """
        if not self._shared_keys:
            return {}
        paths = index_paths(graph.nodes, root)
        read_stack = functools.cache(read_variables)
        count_parents = functools.cache(functools.partial(_count_parents, graph))
        held_nodes = {}
        for group, names, has_other_references in self._shared_keys:
            nodes = {paths[path]: path for path in group if path in paths}
            if len(nodes) < 2:
                continue
            variables_by_object = group_by_object(read_stack())
            holders: dict[int, list[Variable]] = {}
            for index in nodes:
                named = variables_by_object.get(id(graph.objects[index]), [])
                if (live := [name for name in named if name in names]) or (
                    has_other_references
                    and _count_outside_references(graph, index, count_parents()) > len(named)
                ):
                    holders[index] = live
            if len(holders) > 1:
                first, second, *_ = holders
                raise UsageError(
                    f"state keys {nodes[first]!r} and {nodes[second]!r} start as one object and "
                    f"now differ; {_describe_holder(holders[first])} refers to the first while "
                    f"{_describe_holder(holders[second])} refers to the second. A restore cannot "
                    "serve both. Start one of the keys with a copy"
                )
            if holders:
                [held_nodes[group[0]]] = holders
        return held_nodes

    def find_paths(self, graph: Graph, root: Value) -> list[str]:
        """Return the rebound keys whose initial object is unchanged and may still be read."""
        rebound = [path for path in list(self._initials) if self._is_rebound(path, graph)]
        if not rebound:
            return []
        paths, parent_counts = index_paths(graph.nodes, root), _count_parents(graph)
        variables = read_variables()
        variables_by_object = group_by_object(variables)
        constant_paths: list[str] = []
        for path in rebound:
            initial = self._initials[path]
            identity, cls = id(initial.get_object()), type(initial.get_object())
            names = [n for n in initial.variables if n in variables and variables[n].cls is cls]
            followers = [name for name in names if variables[name].identity != identity]
            readers = [name for name in names if name not in followers]
            is_read = bool(readers) or path.startswith(list_child_prefixes(constant_paths))
            is_followed = bool(followers)
            if initial.has_other_references:
                own_count = self._count_own_references(identity) + 1
                named_count = len(variables_by_object.get(identity, ()))
                is_read |= sys.getrefcount(initial.get_object()) > own_count + named_count
                if (index := paths.get(path)) is not None:
                    named_count = len(variables_by_object.get(id(graph.objects[index]), ()))
                    outside_count = _count_outside_references(graph, index, parent_counts)
                    is_followed |= outside_count > named_count
            if is_read and is_followed:
                raise UsageError(
                    f"state key {path!r} was rebound, and {_describe_holder(followers)} refers to "
                    f"its new value while {_describe_holder(readers)} still refers to its initial "
                    "value; a restore cannot serve both, because they start as one object. Put a "
                    "copy of the initial value in the state, or use the key only through the state"
                )
            if is_read:
                constant_paths.append(path)
            elif initial.kind not in _ARRAY_KINDS:
                del self._initials[path]  # Releases the container and the arrays in it.
        return constant_paths

    def _is_rebound(self, path: str, graph: Graph) -> bool:
        initial = self._initials[path]
        value = initial.get_object()
        if value is not None and id(value) in graph.references:
            return False
        if value is None or _compute_fingerprint(initial.kind, value) != initial.fingerprint:
            del self._initials[path]
            return False
        return True

    def _count_own_references(self, identity: int) -> int:
        return sum(
            type(initial.get_object) is not weakref.ref and id(initial.get_object()) == identity
            for initial in self._initials.values()
        )


def create_reference(value: object) -> Callable[[], Any]:
    """Refer weakly where the type allows it, so that a rebound array is freed."""
    return weakref.ref(value) if type(value).__weakrefoffset__ else lambda: value


def _describe_holder(variables: list[Variable]) -> str:
    return f"variable {variables[0][1]!r}" if variables else _UNNAMED_HOLDER


def _compute_fingerprint(kind: str, value: Any) -> object:
    """Cover an array's data, or which items a container holds."""
    if kind in _ARRAY_KINDS:
        return compute_state_digests([value.detach() if kind == "tensor" else value])
    container = get_fields(value) if kind == "instance" else value
    items = (*container, *container.values()) if isinstance(container, dict) else container
    return [item if type(item) in (int, float, str) else id(item) for item in items]


def _count_parents(graph: Graph) -> Counter[Value]:
    """Count the references to each node from within the state."""
    parents = {
        id(graph.objects[index]): node.items
        for index, node in enumerate(graph.nodes)
        if type(node) is Composite and node.kind in _PARENT_KINDS
    }
    counts = Counter(item for items in parents.values() for item in items)
    # A module holds each attribute and buffer, and so does the dict that lists them.
    counts.update(map(graph.references.get, graph.field_ids))
    return counts


def _count_outside_references(graph: Graph, index: int, parent_counts: Counter[Value]) -> int:
    # The other two references are graph.objects and the argument of getrefcount.
    return sys.getrefcount(graph.objects[index]) - parent_counts[index,] - 2
