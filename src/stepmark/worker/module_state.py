"""A digest of the objects that the job's modules keep from one generation to the next."""

import gc
import sys
import threading
from collections.abc import Callable, Iterable
from types import CodeType, FrameType, FunctionType, ModuleType
from typing import Any

import numpy as np
import xxhash

MAX_REFERENCE_COUNT = 200_000
MAX_BUFFER_BYTES = 256 << 20
"""These two limits keep one digest below about 0.1 s."""
MAX_STATE_CONTAINER_LENGTH = 1000
_MAX_HASHED_LENGTH = 1 << 16
_SCALAR_TYPES = frozenset({type(None), bool, int, float, complex, str, bytes})
_LOCK_TYPES = (type(threading.Lock()), type(threading.RLock()))


def compute_module_digest(is_job_module: Callable[[str], bool], state: object) -> int | None:
    """Digest what the globals of the job's modules refer to; None if that exceeds the limits.

    The objects in state are left out, because a restore overwrites them. The result depends on
    addresses, so it is comparable only within one process.
    """
    modules = [module for name, module in sys.modules.copy().items() if is_job_module(name)]
    pending = [value for module in modules for value in _list_attributes(module)]
    visited, restored = set[int](), _collect_state_ids(state)
    torch = sys.modules.get("torch")
    terms: list[object] = []
    buffer_bytes = 0
    while pending:
        if len(terms) + len(pending) > MAX_REFERENCE_COUNT:
            return None
        value = pending.pop()
        value_type = type(value)  # isinstance would run the __class__ property of a proxy.
        if value_type in _SCALAR_TYPES:
            is_long = value_type in (str, bytes) and len(value) > _MAX_HASHED_LENGTH
            terms.append((id(value), len(value) if is_long else value))
            continue
        terms.append(id(value))
        if id(value) in visited or id(value) in restored:
            continue
        visited.add(id(value))
        if value_type in _LOCK_TYPES:
            terms.append(repr(value))  # It shows whether the lock is held.
        elif torch and issubclass(value_type, getattr(torch, "Tensor", ())):
            with torch._C.DisableTorchFunction():  # A subclass may refuse these calls.
                terms.append(value.is_inference() or value._version)  # It counts writes in place.
                pending += [value.grad] if value.is_leaf else []
        elif issubclass(value_type, np.ndarray | bytearray):
            array = np.asarray(value)
            buffer_bytes += array.nbytes * array.flags.writeable
            if buffer_bytes > MAX_BUFFER_BYTES:
                return None
            if array.dtype.hasobject:
                terms.append(array.tobytes())
            elif array.flags.writeable and array.nbytes:
                terms.append(xxhash.xxh3_64_intdigest(array.ravel("K").view(np.uint8).data))
        else:
            referents = _list_referents(value, is_job_module)
            terms.append(len(referents))
            pending += referents
    return hash(tuple(terms))


def _list_referents(value: Any, is_job_module: Callable[[str], bool]) -> list[Any]:
    """Follow references through any instance, and through the job's own classes and functions."""
    value_type = type(value)
    if issubclass(value_type, ModuleType | FrameType | CodeType):
        return []
    if issubclass(value_type, type):
        is_job_class = is_job_module(str(getattr(value, "__module__", "")))
        return _list_attributes(value) if is_job_class else []
    if value_type is FunctionType:
        parts = [value.__closure__, value.__defaults__, value.__kwdefaults__, vars(value)]
        return parts if is_job_module(str(value.__module__)) else []
    # The garbage collector does not report string keys.
    return gc.get_referents(value) + (list(dict.keys(value)) if value_type is dict else [])


def _list_attributes(owner: object) -> list[Any]:
    attributes = getattr(owner, "__dict__", {}).copy()
    return [
        value
        for name, value in attributes.items()
        if type(value) is FunctionType or not str(name).endswith("__")
    ]


def _collect_state_ids(state: object) -> set[int]:
    ids, pending = set[int](), [state]
    while pending and len(ids) < MAX_REFERENCE_COUNT:
        value = pending.pop()
        if id(value) not in ids:
            ids.add(id(value))
            if isinstance(value, dict | list) and len(value) <= MAX_STATE_CONTAINER_LENGTH:
                children: Iterable[object] = value.values() if isinstance(value, dict) else value
                pending += children
    return ids
