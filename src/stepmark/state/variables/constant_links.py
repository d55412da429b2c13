"""The objects of a listed variable that a step has put into the state, as `routes[1]`.

A snapshot has their contents and their location in the variable. A restore takes the new process's
object at that location if its contents are equal, and a copy otherwise. It never writes to it.
"""

import itertools
from array import array
from collections import Counter
from collections.abc import Callable, Iterable
from typing import Any

import numpy as np

from stepmark.state.codec.instances import get_fields, is_plain_class
from stepmark.state.snapshot.format import (
    Array,
    Link,
    Structure,
    list_child_indexes,
)
from stepmark.state.snapshot.graph import Graph
from stepmark.state.variables.digest import SCALAR_TYPES

MAX_ITEM_COUNT = 200_000
"""Bounds the search in one variable, which is breadth first."""
_LINKED_KINDS = {"list", "dict", "OrderedDict", "set", "instance", "ndarray", "tensor"}


class ConstantLinks:
    """Create it before the first step, with the listed variables. It keeps no object alive."""

    def __init__(self, variables: Iterable[tuple[str, object]]) -> None:
        self._indexes = {name: _Index(value) for name, value in variables}

    def find_links(
        self, variables: Iterable[tuple[str, object]], graph: Graph, structure: Structure
    ) -> dict[int, Link]:
        if not self._indexes:
            return {}
        nodes = {
            identity: index
            for identity, (index,) in graph.references.items()
            if index not in structure.origins and graph.nodes[index].kind in _LINKED_KINDS
        }
        ids, links = np.fromiter(nodes, np.int64, len(nodes)), {}
        reader = _PathReader()
        for name, value in variables:
            for identity, path in (
                self._indexes[name].find_paths(ids) if name in self._indexes else ()
            ):
                # The loop may have changed the variable, and a freed object's id may be reused.
                if id(reader.follow_path(value, path)) == identity:
                    links[nodes[identity]] = name, path
        return links


def find_linked_objects(structure: Structure, get_variable: Callable[[str], Any]) -> dict[int, Any]:
    """Return them by node. Each replaces all its parts, so none of those may have an alias."""
    if not structure.constant_links:
        return {}
    nodes, reader = structure.nodes, _PathReader()
    use_counts = Counter(index for node in nodes for index in list_child_indexes(node))
    region_counts = Counter(node.region for node in nodes if type(node) is Array)
    fixed_indexes = {*structure.origins, *(table.owner for table in structure.attributes)}
    is_separate: list[bool] = []
    for index, node in enumerate(nodes):  # Children precede their parents.
        is_separate.append(
            index not in fixed_indexes
            and node.kind != "cycle"
            and (type(node) is not Array or region_counts[node.region] == 1)
            and all(is_separate[i] and use_counts[i] == 1 for i in list_child_indexes(node))
        )
    return {
        index: value
        for index, (name, path) in structure.constant_links.items()
        if is_separate[index]
        if (value := reader.follow_path(get_variable(name), path)) is not None
    }


class _Index:
    """The id of each object in one variable, its parent's position here, and its own in that."""

    def __init__(self, root: object) -> None:
        objects, self._parents, self._positions = [root], array("i", [0]), array("i", [0])
        item_count = 0
        for parent, value in enumerate(objects):  # It grows.
            if item_count >= MAX_ITEM_COUNT:
                break
            for position, child in enumerate(_list_items(value, MAX_ITEM_COUNT - item_count)):
                item_count += 1
                if type(child) not in SCALAR_TYPES:
                    objects.append(child)
                    self._parents.append(parent)
                    self._positions.append(position)
        self._ids = np.fromiter(map(id, objects), np.int64, len(objects))

    def find_paths(self, ids: Any) -> Iterable[tuple[int, list[int]]]:
        """Yield the shortest path of each of `ids` that it has."""
        found = np.flatnonzero(np.isin(self._ids, ids))
        for index in found[np.unique(self._ids[found], return_index=True)[1]].tolist():
            identity, path = int(self._ids[index]), []
            while index:
                path.append(self._positions[index])
                index = self._parents[index]
            yield identity, path[::-1]


def _list_items(value: Any, limit: int) -> Any:
    cls: Any = type(value)
    if cls in (list, tuple):
        return value[:limit]
    if cls is dict:
        return list(itertools.islice(value.values(), limit))
    return list(get_fields(value).values()) if is_plain_class(cls, False) else ()


class _PathReader:
    """Lists the items of each object once, although many paths lead through it."""

    def __init__(self) -> None:
        self._items: dict[int, tuple[Any, Any]] = {}

    def follow_path(self, value: Any, path: list[int]) -> Any:
        for position in path:
            if id(value) not in self._items:
                self._items[id(value)] = value, _list_items(value, MAX_ITEM_COUNT)
            items = self._items[id(value)][1]
            value = items[position] if position < len(items) else None
        return value
