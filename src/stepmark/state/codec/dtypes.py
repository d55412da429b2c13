"""Text encoding of NumPy dtypes, and the location of their padding bytes."""

import functools
import importlib
import json
import re
from typing import Any

import numpy as np

from stepmark.encoding import LONG_DOUBLE_BYTES, LONG_DOUBLE_CHARACTERS

_SIMPLE_DTYPE = re.compile(r"[<>|]([biufcmMSUV]\d+(\[\w+\])?|[qQ])")
_BUILTIN_DTYPES = {char: np.dtype(char).str for char in np.typecodes["All"] + "c"}
EXTENSION_PREFIX = "ml_dtypes."
"""Starts the name of a dtype that JAX adds to NumPy, such as bfloat16."""


class UnsupportedValueError(Exception):
    """A value cannot be saved. `keys` collects its key path, innermost key first."""

    def __init__(self, reason: str) -> None:
        super().__init__(reason)
        self.keys: list[object] = []


def encode_dtype(dtype: np.dtype[Any], keeps_scalar_type: bool = False) -> str:
    """Without `keeps_scalar_type`, `longlong` is encoded as `int64`, and `record` as `void`."""
    if dtype.isbuiltin == 1 and dtype.char not in "OqQ":
        return _BUILTIN_DTYPES[dtype.char]
    description = _describe_dtype(dtype, keeps_scalar_type)
    return description if isinstance(description, str) else json.dumps(description)


@functools.lru_cache(maxsize=1024)
def decode_dtype(text: str) -> np.dtype[Any]:
    return _build_dtype(json.loads(text) if text.startswith("{") else text)


@functools.lru_cache(maxsize=1024)
def normalize_dtype(text: str) -> str:
    """Convert a snapshot's encoding to the one without `keeps_scalar_type`."""
    return encode_dtype(decode_dtype(text))


def _describe_dtype(dtype: np.dtype[Any], keeps_scalar_type: bool) -> Any:
    if dtype.type.__module__ == "ml_dtypes":
        return EXTENSION_PREFIX + dtype.type.__name__
    if dtype.hasobject or dtype.metadata or dtype.isbuiltin == 2:
        raise UnsupportedValueError(
            f"dtype {dtype} holds Python objects, has metadata or is not part of NumPy"
        )
    if dtype.subdtype is not None:
        return [_describe_dtype(dtype.subdtype[0], keeps_scalar_type), dtype.subdtype[1]]
    if dtype.names is None or dtype.fields is None:
        return dtype.str[0] + dtype.char if keeps_scalar_type and dtype.char in "qQ" else dtype.str
    fields = [dtype.fields[name] for name in dtype.names]
    return {
        "names": dtype.names,
        "formats": [_describe_dtype(field[0], keeps_scalar_type) for field in fields],
        "offsets": [field[1] for field in fields],
        "titles": [field[2] if len(field) == 3 else None for field in fields],
        "itemsize": dtype.itemsize,
        "aligned": dtype.isalignedstruct,
    } | ({"record": True} if keeps_scalar_type and dtype.type is np.record else {})


def _build_dtype(description: Any) -> np.dtype[Any]:
    dtype: np.dtype[Any]
    if isinstance(description, list):
        dtype = np.dtype((_build_dtype(description[0]), tuple(description[1])))
    elif isinstance(description, dict):
        formats = [_build_dtype(field) for field in description["formats"]]
        fields: Any = {**description, "formats": formats}
        is_record = fields.pop("record", False)
        dtype = np.dtype((np.record, np.dtype(fields)) if is_record else fields)
    elif description.startswith(EXTENSION_PREFIX):
        importlib.import_module("ml_dtypes")  # Registers the names with NumPy.
        dtype = np.dtype(description.removeprefix(EXTENSION_PREFIX))
        if dtype.type.__module__ != "ml_dtypes":
            raise ValueError(f"invalid dtype {description!r}")
    elif _SIMPLE_DTYPE.fullmatch(description):
        dtype = np.dtype(description)
    else:
        raise ValueError(f"invalid dtype {description!r}")
    return dtype


@functools.lru_cache(maxsize=1024)
def find_data_ranges(text: str) -> tuple[tuple[int, int], ...] | None:
    """Return the (offset, size) ranges of an item that hold data, or None if it has no padding."""
    dtype = decode_dtype(text)
    ranges = _list_data_ranges(dtype)
    return None if ranges == [(0, dtype.itemsize)] else tuple(ranges)


def _list_data_ranges(dtype: np.dtype[Any]) -> list[tuple[int, int]]:
    if dtype.subdtype is not None:
        base = dtype.subdtype[0]
        if _list_data_ranges(base) == [(0, base.itemsize)]:
            return [(0, dtype.itemsize)]
        parts = [(base, offset) for offset in range(0, dtype.itemsize, base.itemsize or 1)]
    elif dtype.fields is not None:
        parts = [(field[0], field[1]) for field in dtype.fields.values()]
    elif dtype.char in LONG_DOUBLE_CHARACTERS and dtype.isnative:
        offsets = range(0, dtype.itemsize, np.longdouble().itemsize)
        return [(offset, LONG_DOUBLE_BYTES) for offset in offsets]
    else:
        return [(0, dtype.itemsize)]
    merged: list[tuple[int, int]] = []
    for start, size in sorted(
        (offset + start, size) for part, offset in parts for start, size in _list_data_ranges(part)
    ):
        if merged and start <= sum(merged[-1]):
            merged[-1] = (merged[-1][0], max(merged[-1][1], start + size - merged[-1][0]))
        else:
            merged.append((start, size))
    return merged
