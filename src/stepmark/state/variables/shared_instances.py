"""The instances that the variables reach before the loop, and that a step may add to the state.

A restore refills the new process's own instance, so that `city in state["tour"]` stays true.
It creates a copy if the loop has rebound a reference to the instance, because the new process has
that reference again, and a write through it would change the state.
"""

import enum
import functools
import marshal
import weakref
from collections import Counter, deque
from collections.abc import Callable, Iterable
from itertools import chain
from types import FunctionType, ModuleType
from typing import Any, cast

import numpy as np
import xxhash

from stepmark.errors import MismatchError
from stepmark.state.codec.instances import get_class_name, get_fields
from stepmark.state.snapshot.format import SharedInstance, Structure
from stepmark.state.snapshot.graph import Graph
from stepmark.state.variables.digest import SCALAR_TYPES, group_by_class
from stepmark.state.variables.exemptions import is_exempt_class
from stepmark.state.variables.reference_paths import ReferencePaths
from stepmark.state.variables.scopes import Variable, has_plain_bases

_CONTAINER_TYPES: tuple[Any, ...] = (dict, list, tuple, deque, set, frozenset)


class SharedInstances:
    """An instance is known by its class and initial scalars, and among equal ones by its order.

    Args:
        graph: That of the initial state, whose objects have origins already.
    """

    def __init__(
        self,
        list_variables: Callable[[], Iterable[Variable]],
        graph: Graph,
        is_job_module: Callable[[str], bool],
    ) -> None:
        self._list_variables, self._is_job_module = list_variables, is_job_module
        variables = list(list_variables())
        # By id: the variable's name, the digest, the index among equal digests, and the instance.
        self._entries: dict[int, tuple[str, int, int, Callable[[], Any]]] = {}
        self._counts: Counter[int] = Counter()
        self._unordered_digests: set[int] = set()
        visited: dict[int, Any] = dict.fromkeys(graph.references)
        set_members: list[tuple[str, list[Any]]] = []
        for _, name, value in variables:
            set_members.append((name, self._add_values(name, [value], visited, is_ordered=True)))
        for name, members in set_members:
            self._add_values(name, members, visited, is_ordered=False)
        objects = {i: v for i, v in visited.items() if v is not None} if self._entries else {}
        self._paths = ReferencePaths(variables, objects, self._entries, _list_children)

    def describe_nodes(self, graph: Graph) -> dict[int, SharedInstance]:
        """Return those of the graph's nodes that the next process can find, by index."""
        found = {}
        for identity in self._entries.keys() & graph.references.keys():
            name, digest, position, get_instance = self._entries[identity]
            (index,), count = graph.references[identity], self._counts[digest]
            is_same = get_instance() is graph.objects[index]
            # Among equal instances that compare by value, a copy is as good as any.
            has_identity = cast(Any, type(graph.objects[index])).__eq__ is object.__eq__
            is_identified = count == 1 or (has_identity and digest not in self._unordered_digests)
            if is_same and is_identified and graph.nodes[index].kind == "instance":
                found[index] = SharedInstance(name, digest, position, count)
        if not found:
            return {}
        target_ids = {id(graph.objects[index]) for index in found}
        moved_ids = self._paths.find_moved_ids(self._list_variables(), target_ids)
        return {i: found[i] for i in sorted(found) if id(graph.objects[i]) not in moved_ids}

    def add_origins(
        self, structure: Structure, objects: dict[str, Any], *, is_order_valid: bool
    ) -> list[str]:
        """Add the nodes' instances to `objects`. Return the variables that lack one."""
        entries = self._entries.values() if structure.shared_instances else ()
        instances = {(d, position, self._counts[d]): get for _, d, position, get in entries}
        lost_names = []
        for index, saved in structure.shared_instances.items():
            get_instance = instances.get((saved.digest, saved.position, saved.count))
            if get_instance is None:
                lost_names.append(saved.name)
            elif saved.count > 1 and not is_order_valid:
                raise MismatchError(
                    f"the state refers to one of {saved.count} instances in {saved.name} that "
                    "only their order tells apart. If the changed arguments or code create them "
                    "in the same order, resume with --allow-change state"
                )
            else:
                structure.origins[index] = origin = f"<variable>{index}"
                objects[origin] = get_instance()
        return list(dict.fromkeys(lost_names))

    def _add_values(
        self, name: str, level: list[Any], visited: dict[int, Any], *, is_ordered: bool
    ) -> list[Any]:
        """Traverse breadth first. If `is_ordered`, return the members of sets without a visit."""
        set_members: list[Any] = []
        while level:
            groups, level = group_by_class(level)[1], []
            for cls, values in groups.items():
                if cls in SCALAR_TYPES or _is_leaf_class(cls):
                    continue
                unvisited = {id(value): value for value in values if id(value) not in visited}
                visited |= unvisited
                values = list(unvisited.values())
                if base := next((b for b in _CONTAINER_TYPES if issubclass(cls, b)), None):
                    items = set_members if is_ordered and base in (set, frozenset) else level
                    items += chain.from_iterable(map(base.__iter__, values))
                    level += chain.from_iterable(map(dict.values, values)) if base is dict else ()
                elif has_plain_bases(cls, self._is_job_module):
                    for value in values:
                        self._add_instance(name, value, fields := get_fields(value), is_ordered)
                        level += fields.values()
                else:
                    level += map(object.__getstate__, values)
        return set_members

    def _add_instance(
        self, name: str, value: Any, fields: dict[str, Any], is_ordered: bool
    ) -> None:
        scalars = [get_class_name(type(value)), *map(_select_scalars, fields.values())]
        digest = xxhash.xxh3_64_intdigest(marshal.dumps(scalars, 2))
        get_instance = weakref.ref(value) if type(value).__weakrefoffset__ else lambda: value
        self._entries[id(value)] = name, digest, self._counts[digest], get_instance
        self._counts[digest] += 1
        if not is_ordered:
            self._unordered_digests.add(digest)


@functools.lru_cache(maxsize=4096)
def _is_leaf_class(cls: Any) -> bool:
    leaf_classes = type, ModuleType, FunctionType, enum.Enum, np.ndarray, np.generic
    return issubclass(cls, leaf_classes) or is_exempt_class(cls)


def _list_children(value: Any) -> list[Any]:
    """Return the items or fields. An addition at the end changes the index of no other."""
    cls: Any = type(value)
    if cls in SCALAR_TYPES or _is_leaf_class(cls):
        return []
    if issubclass(cls, dict):
        return list(chain.from_iterable(dict.items(value)))
    if issubclass(cls, _CONTAINER_TYPES):
        return list(next(b for b in _CONTAINER_TYPES if issubclass(cls, b)).__iter__(value))
    return list(get_fields(value).values())


def _select_scalars(value: Any) -> object:
    """Return what tells the owner of this field from other instances, without a traversal."""
    cls = type(value)
    if cls in SCALAR_TYPES:
        return value
    if cls is tuple or cls is list:
        return [item for item in value[:16] if type(item) in SCALAR_TYPES]
    if issubclass(cls, np.ndarray | np.generic) and value.dtype.kind in "biufc":
        return np.asarray(value).flat[:16].tolist() if value.itemsize <= 8 else None
    return value.name if issubclass(cls, enum.Enum) else None
