"""Finds the attributes of a batch's objects that the encoding in digests.py omits."""

import dataclasses
import enum
import functools
import gc
import sys
from collections import UserDict, UserList, deque
from typing import Any

import msgspec
import numpy as np

_CONTAINER_TYPES = (dict, list, tuple, set, frozenset)
_ENCODED_TYPES = (*_CONTAINER_TYPES, UserDict, UserList, deque, str, bytes, int, float, np.ndarray)
_DESCRIBED_PACKAGES = ("numpy", "torch", "scipy", "transformers", "datasets")
"""Their subclasses' attributes are caches, or what the described contents were derived from."""


def list_omitted_attributes(roots: list[Any]) -> list[object]:
    """Return an item for each instance that `roots` contain, or none if all would be empty."""
    attributes, level, visited_ids = [], roots, set[int]()
    while level:
        # An object that the garbage collector does not track reaches no instance with attributes.
        values = {id(v): v for v in filter(gc.is_tracked, level) if id(v) not in visited_ids}
        visited_ids.update(values)
        level = gc.get_referents(*(v for v in values.values() if type(v) in _CONTAINER_TYPES))
        for value in values.values():
            if type(value) not in _CONTAINER_TYPES:
                attributes.append(_read_omitted_attributes(value))
                level += _list_encoded_children(value)
    return attributes if any(attributes) else []


def _list_encoded_children(value: Any) -> list[object]:
    if isinstance(value, dict):
        return [*dict.keys(value), *dict.values(value)]
    if isinstance(value, _CONTAINER_TYPES):
        return list(value)
    return [getattr(value, name, None) for name in _list_field_names(value.__class__)]


def _read_omitted_attributes(value: Any) -> object:
    cls: Any = type(value)
    pandas, torch = sys.modules.get("pandas"), sys.modules.get("torch")
    if issubclass(cls, (getattr(pandas, "DataFrame", ()), getattr(pandas, "Series", ()))):
        dtypes = [(value.name, value.dtype)] if value.ndim == 1 else value.dtypes.tolist()
        axes = [(list(axis.names), axis.to_numpy()) for axis in value.axes]
        return axes, dtypes, value.attrs
    is_encoded = isinstance(value, (*_ENCODED_TYPES, getattr(torch, "Tensor", ())))
    is_encoded |= dataclasses.is_dataclass(cls) or hasattr(cls, "__attrs_attrs__")
    is_described = cls.__module__.partition(".")[0] in _DESCRIBED_PACKAGES
    if is_described or isinstance(value, enum.Enum) or not (is_encoded or _list_field_names(cls)):
        return None
    state: Any = object.__getstate__(value)
    fields = {**(state[0] or {}), **state[1]} if type(state) is tuple else state or {}
    encoded_names = ("data",) if isinstance(value, UserDict | UserList) else _list_field_names(cls)
    return {
        name: item
        for name, item in fields.items()
        if name not in encoded_names
        if not isinstance(getattr(cls, str(name), None), functools.cached_property)
    }


@functools.lru_cache(maxsize=4096)
def _list_field_names(cls: Any) -> tuple[str, ...]:
    """Return the attributes that msgspec encodes."""
    if issubclass(cls, _CONTAINER_TYPES):
        return ()
    if dataclasses.is_dataclass(cls):
        return tuple(field.name for field in dataclasses.fields(cls))
    if issubclass(cls, msgspec.Struct):
        return tuple(cls.__struct_fields__)
    names = (field.name for field in getattr(cls, "__attrs_attrs__", ()))
    return tuple(name for name in names if not name.startswith("_"))
