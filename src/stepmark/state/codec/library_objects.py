"""Tells the library objects that hold data from those that belong to this process."""

import enum
import gc
from typing import Any

from stepmark.state.codec import instances
from stepmark.state.codec.containers import CONTAINERS, is_bound_method
from stepmark.state.codec.generators import GENERATORS
from stepmark.state.memory.ranges import describe_array

_TORCH_CONSTANTS = ("torch:dtype", "torch:device", "torch:Size")


class PureDataFinder:
    """Used for one pass over the state, in which it traverses each pure object once."""

    def __init__(self) -> None:
        self._pure_objects: dict[int, object] = {}

    def is_pure_data(self, root: Any) -> bool:
        """Whether a restore can create this object, and all that it refers to, from attributes."""
        if not instances.has_only_attributes(type(root)):
            return False
        pending, visited = [root], {id(root): root}
        for value in pending:
            if id(value) in self._pure_objects:
                continue
            if type(value) not in CONTAINERS:
                if _is_data_leaf(value):
                    continue
                if not _is_traversed(value):
                    return False
            for item in gc.get_referents(value):
                if not (id(item) in visited or item is type(value) or instances.is_immutable(item)):
                    visited[id(item)] = item
                    pending.append(item)
        self._pure_objects |= visited
        return True


def _is_traversed(value: Any) -> bool:
    cls: Any = type(value)
    is_namedtuple = issubclass(cls, tuple) and hasattr(cls, "_fields")
    return (
        is_namedtuple
        or instances.is_plain_class(cls, False)
        or is_bound_method(value)
        or instances.has_only_attributes(cls)
    )


def _is_data_leaf(value: Any) -> bool:
    is_constant = instances.is_immutable(value) or instances.find_global_name(value)
    if (
        is_constant
        or issubclass(type(value), enum.Enum)
        or instances.get_class_name(type(value)) in _TORCH_CONSTANTS
    ):
        return True
    return bool(type(value) in GENERATORS.values() or describe_array(value))
