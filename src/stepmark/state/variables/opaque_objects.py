"""Detects changes in the C data of library objects. A pickle is only hashed, and never stored."""

import contextlib
import pickle
from collections.abc import Callable
from typing import Any

import xxhash

from stepmark.state.codec.instances import CODE_TYPES, get_package, is_immutable, may_hold_data
from stepmark.state.codec.library_objects import is_python_class, is_resource

_MAX_PICKLE_BYTES = 16 << 20
"""A larger object would lengthen the pause of every snapshot."""


class _PickleHasher:
    def __init__(self) -> None:
        self.hasher, self._size_bytes = xxhash.xxh3_64(), 0

    def write(self, data: Any) -> None:
        self._size_bytes += len(data)
        if self._size_bytes > _MAX_PICKLE_BYTES:
            raise pickle.PicklingError(f"the pickle exceeds {_MAX_PICKLE_BYTES} bytes")
        self.hasher.update(data)

    def add_buffer(self, buffer: pickle.PickleBuffer) -> None:
        if not (data := buffer.raw()).readonly:
            self.write(data)


def has_mutable_c_data(value: Any) -> bool:
    cls: Any = type(value)
    if is_immutable(value) or not may_hold_data(cls) or is_python_class(cls) or is_resource(value):
        return False
    if cls.__hash__ is not object.__hash__:
        with contextlib.suppress(Exception):  # ctypes defines a __hash__ that raises an error.
            hash(value)
            return False  # An object that is hashed by value is constant.
    # transformers sets the padding and truncation of a compiled tokenizer before each call.
    return get_package(cls) != "tokenizers"


def hash_opaque_object(value: Any, is_compared_separately: Callable[[Any], bool]) -> int | None:
    """Return None if `value` cannot be pickled, or its pickle is too large."""

    class Pickler(pickle.Pickler):
        def reducer_override(self, item: Any) -> Any:
            if item is value or item is tuple:
                return NotImplemented
            is_omitted = issubclass(type(item), CODE_TYPES) or is_resource(item)
            return (tuple, ()) if is_omitted or is_compared_separately(item) else NotImplemented

    output = _PickleHasher()
    pickler = Pickler(output, 5, buffer_callback=output.add_buffer)
    pickler.fast = True  # The memo would depend on which equal strings are one object.
    with contextlib.suppress(Exception):  # A library's __reduce_ex__ may raise any error.
        pickler.dump(value)
        return output.hasher.intdigest()
    return None
