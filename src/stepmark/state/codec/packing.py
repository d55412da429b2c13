"""Encodes the contents of a large container without a node, or a Python loop, for each object.

A column is a list of values: first the container's items, then the items of all lists among them,
and so on. MessagePack holds a column as it is, unless it has tuples or separate objects at some
depth. A separate object gets a node as usual: it has another type, or it may have an alias.

A list or dict that only its parent refers to cannot have an alias, so nothing can tell a new
object from a refilled one. The reference count thus decides the encoding, but never the result.
"""

import sys
from collections.abc import Iterator
from itertools import chain, compress, islice, repeat
from typing import Any, NamedTuple

import msgspec
import numpy as np

from stepmark.state.codec.scalars import NANS
from stepmark.state.memory.interpreter import IS_VERIFIED_INTERPRETER
from stepmark.state.snapshot.paths import join_path

MIN_ITEM_COUNT = 1001
MAX_INITIAL_BYTES = 2**32 - 1
"""The initial state's outline embeds each encoding as a MessagePack binary, with this limit."""
SCALAR_TYPES = frozenset({type(None), bool, int, float, str, bytes})
_INLINE, _SEPARATE = 0, 1
_CONTAINER_CODES: dict[Any, int] = {list: 2, tuple: 3, dict: 4}
_NAN_CODES = dict(enumerate(NANS.values(), 5))
_CODES = dict.fromkeys(SCALAR_TYPES, _INLINE) | _CONTAINER_CODES
# The references from a parent, from a column and from the call. With 0, any value may be shared.
_UNSHARED_COUNT = max(map(sys.getrefcount, [object()] * 2)) if IS_VERIFIED_INTERPRETER else 0


class Separate(NamedTuple):
    index: int  # type: ignore[assignment]
    """Of the value in the column that holds the object."""
    keys: tuple[Any, ...]
    value: Any


class _NotPlainError(Exception):
    pass


def pack_entries(
    kind: str, keys: list[Any], items: list[Any], mode: str
) -> tuple[bytes, dict[str, Any]] | None:
    """Return the encoding and the separate objects by relative key path, or None for no gain.

    In `mode` "digest" the result does not depend on references from outside, and in "target" the
    encoding is empty. `items` must be a copy of the container's references.
    """
    if len(items) < MIN_ITEM_COUNT:
        return None
    packer = _Packer(len(items) // 2, mode)
    try:
        key_column = packer.pack_keys(keys)
        item_column, separate = packer.pack_column(items, kind == "tuple")
        data = b"" if mode == "target" else msgspec.msgpack.encode([key_column, item_column])
    except (_NotPlainError, OverflowError, UnicodeEncodeError):  # A long integer or a surrogate.
        return None
    if mode == "initial" and len(data) > MAX_INITIAL_BYTES:
        return None
    objects = {}
    for index, inner_keys, value in separate:
        path = "/"
        for key in (keys[index] if keys else index, *inner_keys):
            path = join_path(path, key)
        objects[path[1:]] = value
    return data, objects


def unpack_entries(data: bytes, separate: list[Any]) -> tuple[list[Any], list[Any]]:
    key_column, item_column = msgspec.msgpack.decode(data)
    return _unpack_column(key_column, iter(())), _unpack_column(item_column, iter(separate))


class _Packer:
    def __init__(self, max_separate_count: int, mode: str) -> None:
        self._remaining_count = max_separate_count
        self._visited_ids: set[int] | None = set() if mode == "digest" else None
        self._nan_codes = _NAN_CODES if mode == "snapshot" else {}

    def pack_keys(self, keys: list[Any]) -> Any:
        column, separate = self.pack_column(keys, False)
        if separate:
            raise _NotPlainError
        return column

    def pack_column(self, values: list[Any], has_shared_parent: Any) -> tuple[Any, list[Separate]]:
        """Return `values` itself, or a dict with a code for each value and a part for each code."""
        types = set(map(type, values))
        nan_masks = self._locate_nans(values) if float in types else {}
        if types <= SCALAR_TYPES and not nan_masks:
            return values, []
        if len(types) == 1:
            codes = np.full(len(values), _CODES.get(types.pop(), _SEPARATE), np.uint8)
        else:
            codes = np.fromiter(map(_CODES.get, map(type, values), repeat(_SEPARATE)), np.uint8)
        for code, mask in nan_masks.items():
            codes[mask] = code
        counts = np.fromiter(map(sys.getrefcount, values), np.int64, len(values))
        is_shared = (counts > _UNSHARED_COUNT) | has_shared_parent
        is_mutable = (codes == _CODES[list]) | (codes == _CODES[dict])
        codes[self._select_aliased(values, np.flatnonzero(is_shared & is_mutable))] = _SEPARATE
        indexes = np.flatnonzero(codes == _SEPARATE)
        self._remaining_count -= len(indexes)
        if self._remaining_count < 0:
            raise _NotPlainError
        separate = [Separate(index, (), values[index]) for index in indexes.tolist()]
        parts: dict[int, Any] = {}
        for cls, code in _CONTAINER_CODES.items():
            if (mask := codes == code).any():
                group = _select_values(values, mask)
                part, inner = self._pack_group(cls, group, is_shared[mask])
                indexes = np.flatnonzero(mask)
                separate += [entry._replace(index=int(indexes[entry.index])) for entry in inner]
                if part is group and cls is not tuple:
                    codes[mask] = _INLINE
                else:
                    parts[code] = part
        if not codes.any():
            return values, []
        inline = _select_values(values, codes == _INLINE)
        return {"codes": codes.tobytes(), "inline": inline, "parts": parts}, separate

    def _locate_nans(self, values: list[Any]) -> dict[int, Any]:
        if not self._nan_codes:
            return {}
        ids = np.fromiter(map(id, values), np.int64, len(values))
        masks = {code: ids == id(nan) for code, nan in self._nan_codes.items()}
        return {code: mask for code, mask in masks.items() if mask.any()}

    def _pack_group(self, cls: Any, group: list[Any], is_shared: Any) -> tuple[Any, list[Separate]]:
        """Return `group` itself, or the containers' lengths and the columns of their contents."""
        items = list(chain.from_iterable(map(dict.values, group) if cls is dict else group))
        has_shared_parent = False
        if cls is tuple and is_shared.any():  # An alias of a tuple is one of its items too.
            has_shared_parent = is_shared.repeat(list(map(len, group)))
        item_column, inner = self.pack_column(items, has_shared_parent)
        keys = list(chain.from_iterable(group)) if cls is dict else []
        key_column = self.pack_keys(keys)
        if item_column is items and key_column is keys:
            return group, []
        lengths = list(map(len, group))
        starts, separate = np.cumsum([0, *lengths] if inner else []), []
        for index, inner_keys, value in inner:
            parent = int(starts.searchsorted(index, "right")) - 1
            key = keys[index] if keys else index - int(starts[parent])
            separate.append(Separate(parent, (key, *inner_keys), value))
        return {"lengths": lengths, "keys": key_column, "items": item_column}, separate

    def _select_aliased(self, values: list[Any], shared_indexes: Any) -> Any:
        if self._visited_ids is None:
            return shared_indexes
        repeated = []
        for index in shared_indexes.tolist():
            if id(values[index]) in self._visited_ids:
                repeated.append(index)
            self._visited_ids.add(id(values[index]))
        return repeated


def _select_values(values: list[Any], mask: Any) -> list[Any]:
    return values if mask.all() else list(compress(values, mask.tobytes() if mask.any() else ()))


def _unpack_column(column: Any, separate: Iterator[Any]) -> list[Any]:
    if type(column) is list:
        return column
    codes = column["codes"]
    parts = {_INLINE: column["inline"], _SEPARATE: list(islice(separate, codes.count(_SEPARATE)))}
    for cls, code in _CONTAINER_CODES.items():
        part = column["parts"].get(code, [])
        if type(part) is dict:
            items: Iterator[Any] = iter(_unpack_column(part["items"], separate))
            if cls is dict:
                keys = _unpack_column(part["keys"], separate)
                is_text = set(map(type, keys)) == {str}
                items = zip(map(sys.intern, keys) if is_text else keys, items, strict=True)
            part = map(islice, repeat(items), part["lengths"])
        parts[code] = map(cls, part)
    sources = [iter(part) for part in (*parts.values(), *map(repeat, _NAN_CODES.values()))]
    values = list(map(next, map(sources.__getitem__, codes)))
    if len(values) != len(codes):
        raise ValueError(f"a packed column has {len(values)} values, expected {len(codes)}")
    return values
