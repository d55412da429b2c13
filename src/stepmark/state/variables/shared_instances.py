"""Finds the variables whose instances a step has added to a collection of the state.

A restore creates copies of them, so `city in state["tour"]` would become false.
"""

import argparse
import enum
import gc
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from types import SimpleNamespace
from typing import Any

import numpy as np
from numpy.typing import NDArray

from stepmark.state.codec.containers import COLLECTIONS, MAPPINGS
from stepmark.state.snapshot.format import Composite
from stepmark.state.snapshot.graph import Graph
from stepmark.state.snapshot.origins import Origins
from stepmark.state.variables.digest import group_by_class
from stepmark.state.variables.scopes import Variable

SAMPLE_COUNT = 32
_CONTAINER_TYPES = (dict, list, tuple, deque, set, frozenset, SimpleNamespace, argparse.Namespace)


class SharedInstances:
    """Create it before the first step. It then reads only a sample of each variable.

    It reads a variable whole once the state has an instance of a class in that sample.
    A variable is a constant only while it still holds a sampled instance.
    """

    def __init__(
        self, variables: Iterable[Variable], origins: Origins, is_job_module: Callable[[str], bool]
    ) -> None:
        self._origins, self._is_job_module = origins, is_job_module
        self._samples = {
            name: sample
            for _, name, value in variables
            if (sample := {c: group[0] for c, group in self._group_instances(value, SAMPLE_COUNT)})
        }
        self._instance_ids: dict[str, NDArray[np.int64]] = {}

    def list_new_names(self, variables: Iterable[Variable], graph: Graph) -> Iterator[str]:
        """Yield each name only once."""
        members = self._list_members(graph) if self._samples else []
        classes, ids = set(map(type, members)), list(map(id, members))
        for _, name, value in variables if members else ():
            if classes.isdisjoint(self._samples.get(name, ())):
                continue
            # A freed instance's id may be reused, so a match with an earlier reading is confirmed.
            if name not in self._instance_ids or np.isin(ids, self._instance_ids[name]).any():
                groups = (group for _, group in self._group_instances(value, None))
                found = np.fromiter((id(item) for group in groups for item in group), np.int64)
                self._instance_ids[name] = found
                if np.isin(ids, found).any():
                    del self._instance_ids[name]
                    if np.isin(list(map(id, self._samples.pop(name).values())), found).any():
                        yield name

    def _list_members(self, graph: Graph) -> list[Any]:
        """Return the keys, and the items of sequences and sets, that a restore would create."""
        indexes = {
            member[0]
            for node in graph.nodes
            if type(node) is Composite and (node.kind in COLLECTIONS or node.kind in MAPPINGS)
            for member in (node.keys if node.kind in MAPPINGS else node.items)
            if type(member) is tuple and graph.nodes[member[0]].kind == "instance"
        }
        members = map(graph.objects.__getitem__, indexes)
        return [member for member in members if self._origins.find_path(member) is None]

    def _group_instances(self, root: object, limit: int | None) -> Iterator[tuple[type, list[Any]]]:
        """Yield the job's instances that compare by identity, `limit` per class and depth.

        `root` does not count, because a loop often rebinds its variable to each new instance.
        """
        level, visited_ids = [root], set[int]()
        while level:
            groups, level = group_by_class(level)[1], []
            for cls, values in groups.items():
                is_job_class = self._is_job_module(str(cls.__module__))
                if issubclass(cls, type) or not (is_job_class or issubclass(cls, _CONTAINER_TYPES)):
                    continue
                unvisited = {id(v): v for v in values[:limit] if id(v) not in visited_ids}
                visited_ids.update(unvisited)
                values = [v for v in unvisited.values() if self._origins.find_path(v) is None]
                level += gc.get_referents(*values)
                if values and values[0] is not root and is_job_class and _compares_by_identity(cls):
                    yield cls, values


def _compares_by_identity(cls: Any) -> bool:
    return cls.__eq__ is object.__eq__ and not issubclass(cls, enum.Enum)
