"""Encodes a step's local if a copy can replace it: small numeric data that nothing else uses."""

import sys
from typing import Any

import numpy as np

from stepmark.errors import UsageError
from stepmark.exchange.values import encode_value

MAX_ITEM_COUNT, MAX_ARRAY_BYTES = 1024, 64 << 10
_NUMBER_TYPES = (type(None), bool, int, float)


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
            if any(type(item) not in (int, str) for item in keys):
                return None
            pending += ((value, item, is_shared) for item in keys)
        elif (
            not _is_plain_array(value)
            or (array_bytes := array_bytes + value.nbytes) > MAX_ARRAY_BYTES
        ):
            return None
    try:
        return encode_value(new_locals[name])
    except UsageError:  # A dtype or a depth that the encoding lacks.
        return None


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
