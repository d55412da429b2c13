"""Tells the library objects that hold data from those that belong to this process."""

import copyreg
import gc
import io
import queue
import threading
from collections.abc import Callable
from typing import Any

from stepmark.state.codec import instances
from stepmark.state.codec.containers import CONTAINERS
from stepmark.state.codec.generators import GENERATORS
from stepmark.state.codec.instances import CODE_TYPES, may_hold_data
from stepmark.state.codec.placeholders import UnsavedValue
from stepmark.state.memory.ranges import describe_array

RESOURCE_PACKAGES = frozenset(
    {"stepmark", "tqdm", "rich", "logging", "threading", "_thread", "socket", "_io", "tempfile"}
    | {"concurrent", "multiprocessing", "subprocess"}
)
_DATA_TYPES = (UnsavedValue, io.BytesIO, io.StringIO)
_TORCH_CONSTANTS = ("torch:dtype", "torch:device", "torch:Size")
_MAX_OBJECT_COUNT = 5000
"""A larger graph, such as a figure's or a tokenizer's, is not compared at each snapshot."""
_CONTAINER_SHARE = 0.9
"""Unless this share of it are containers and arrays, which a digest compares quickly."""


def is_resource(value: object) -> bool:
    """Whether the value belongs to this process, as a log file or a progress bar does."""
    classes = () if type(value) in _DATA_TYPES else type(value).__mro__
    return not RESOURCE_PACKAGES.isdisjoint(map(instances.get_package, classes))


def has_data_fields(value: Any, is_job_module: Callable[[str], bool]) -> bool:
    """Whether a restore may repeat assignments to the attributes of this initial object."""
    cls: Any = type(value)
    if issubclass(cls, queue.Queue):  # Its locks matter only if another thread uses it.
        threads = set(threading.enumerate()) - {threading.current_thread()}
        targets = [getattr(thread, "_target", None) or thread for thread in threads]
        return not any(is_job_module(getattr(target, "__module__", "")) for target in targets)
    has_attributes = cls.__dictoffset__ or hasattr(cls, "__slots__")
    # An object that is hashed by value is constant, apart from caches such as that of its hash.
    if not (has_attributes and cls.__hash__ in (None, object.__hash__) and may_hold_data(cls)):
        return False
    return _check_reachable(value, lambda item: not is_resource(item))


def is_pure_data(value: Any) -> bool:
    """Whether a restore can create this object, and all that it refers to, from attributes."""
    return _has_only_attributes(value) and _check_reachable(
        value, lambda v: type(v) in CONTAINERS or _is_data_leaf(v) or _has_only_attributes(v)
    )


def _has_only_attributes(value: Any) -> bool:
    cls = type(value)
    return instances.has_default_pickling(cls) and not is_resource(value) and is_python_class(cls)


def is_python_class(cls: type) -> bool:
    """An instance that is larger than its slots has C fields."""
    base = instances.find_mutable_base(cls) or object
    slot_count = len(vars(copyreg)["_slotnames"](cls))
    slot_count += (cls.__dictoffset__ > 0) + (cls.__weakrefoffset__ >= base.__basicsize__)
    return not cls.__itemsize__ and cls.__basicsize__ <= base.__basicsize__ + 8 * slot_count


def _is_data_leaf(value: Any) -> bool:
    is_constant = instances.is_immutable(value) or instances.find_global_name(value)
    if is_constant or instances.get_class_name(type(value)) in _TORCH_CONSTANTS:
        return True
    return bool(type(value) in GENERATORS.values() or describe_array(value))


def _check_reachable(root: Any, is_accepted: Callable[[Any], bool]) -> bool:
    pending, visited, container_count = [root], {id(root)}, 0
    for value in pending:
        is_data = container_count > _CONTAINER_SHARE * len(pending)
        if (len(pending) > _MAX_OBJECT_COUNT and not is_data) or not is_accepted(value):
            return False
        if not (issubclass(type(value), CODE_TYPES) or _is_data_leaf(value)):
            for item in gc.get_referents(value):
                if not (id(item) in visited or item is type(value) or instances.is_immutable(item)):
                    visited.add(id(item))
                    pending.append(item)
                    container_count += type(item) in CONTAINERS or _is_data_leaf(item)
    return True
