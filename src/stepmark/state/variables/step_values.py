"""Encodes a step's local if a copy can replace it: small numeric data that nothing else uses."""

import re
import sys
from collections.abc import Callable
from copy import deepcopy
from typing import Any

import numpy as np

from stepmark.errors import UsageError
from stepmark.exchange.values import decode_value, encode_value
from stepmark.state.codec.scalars import NAN_NAMES, NANS

MAX_ITEM_COUNT, MAX_ARRAY_BYTES = 1024, 64 << 10
_NUMBER_TYPES = (type(None), bool, int, float)
_NAME_KEY = re.compile(r".{0,15}|([a-z]{1,15}\d{0,3}([_/.]|$))+", re.DOTALL)
"""A short text, or lowercase words such as `eval/top5_accuracy`. Other text may be a secret."""


def encode_unshared_value(new_locals: dict[str, Any], name: str) -> bytes | None:
    """The caller may have no reference to the value but that in `new_locals`."""
    pending: list[tuple[Any, Any, bool]] = [(new_locals, name, False)]
    array_bytes = 0
    for container, key, is_shared in pending:
        frame_count = container is new_locals
        is_shared |= _count_references(container, key) > _count_references([[]], 0) + frame_count
        value, cls = container[key], type(container[key])
        if cls in _NUMBER_TYPES or issubclass(cls, np.number | np.bool_):
            continue
        if is_shared and cls is not tuple:
            return None
        if cls in (list, tuple, dict):
            if len(pending) + len(value) > MAX_ITEM_COUNT:
                return None
            keys = value if cls is dict else range(len(value))
            if not all(map(_is_storable_key, keys)):
                return None
            pending += ((value, item, is_shared) for item in keys)
        elif (
            not _is_plain_array(value)
            or (array_bytes := array_bytes + value.nbytes) > MAX_ARRAY_BYTES
        ):
            return None
    try:
        return encode_value(_map_leaves(new_locals[name], lambda v: NAN_NAMES.get(id(v), v)))
    except (UsageError, RecursionError):  # A dtype or a depth that the encoding lacks.
        return None


def decode_step_value(data: bytes) -> object:
    """A decoded array is a view, which the next snapshot would omit. A text names a NaN."""
    value = decode_value(memoryview(data))
    return _map_leaves(value, lambda leaf: NANS[leaf] if type(leaf) is str else deepcopy(leaf))


def _map_leaves(value: Any, convert: Callable[[Any], object]) -> object:
    if type(value) is dict:
        return {key: _map_leaves(item, convert) for key, item in value.items()}
    if type(value) in (list, tuple):
        return type(value)(_map_leaves(item, convert) for item in value)
    return convert(value)


def _is_storable_key(key: Any) -> bool:
    return type(key) is int or (type(key) is str and bool(_NAME_KEY.fullmatch(key)))


def _count_references(container: Any, key: object) -> int:
    return sys.getrefcount(container[key])


def _is_plain_array(value: Any) -> bool:
    """Whether it has the layout and flags of a new array, and is the only user of its memory."""
    if type(value) is np.ndarray:
        is_new = value.flags.owndata and value.flags.writeable and not value.dtype.metadata
        is_numeric = value.dtype.kind in "biufc" and value.nbytes <= MAX_ARRAY_BYTES
        return is_new and is_numeric and value.strides == np.empty(value.shape, value.dtype).strides
    torch = sys.modules.get("torch")
    if not (torch and type(value) is torch.Tensor and value.layout is torch.strided):
        return False
    if value.is_nested or value.is_quantized or value.is_conj() or value.is_neg() or vars(value):
        return False
    if value.requires_grad or not value.is_cpu or value.nbytes > MAX_ARRAY_BYTES:
        return False
    empty = torch.empty(value.shape, dtype=value.dtype, device="cpu")
    return _describe_memory(torch, value) == _describe_memory(torch, empty)


def _describe_memory(torch: Any, tensor: Any) -> tuple[object, ...]:
    storage = tensor.untyped_storage()
    users = tensor._use_count(), torch._C._storage_Use_Count(storage._cdata)
    return users, storage.nbytes(), storage.resizable(), tensor.stride(), tensor.storage_offset()
