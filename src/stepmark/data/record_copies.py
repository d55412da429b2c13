"""Keeps a transform, a tokenizer or a step from modifying the records of a user's dataset.

A dataset in memory would return the modified record in the next epoch, but not after a resume.
"""

import copy
import dataclasses
from collections import UserDict
from collections.abc import Callable
from types import NoneType, SimpleNamespace
from typing import Any

import numpy as np

from stepmark.data.digests import compute_value_digest
from stepmark.encoding import is_library_instance
from stepmark.errors import UsageError

_SCALAR_TYPES = frozenset(
    {NoneType, bool, int, float, str, bytes, *np.sctypeDict.values()} - {np.void}
)
_is_state_object: Callable[[object], bool] | None = None


def call_with_copy(function: Callable[..., Any], record: Any, *arguments: Any) -> Any:
    """Copy the containers and arrays of `record`. Raise UsageError if another object changes."""
    uncopied: list[object] = []
    record = _copy_value(record, {}, uncopied, lambda _: False)
    digests = list(map(compute_value_digest, uncopied))
    result = function(record, *arguments)
    for value, digest in zip(uncopied, digests, strict=True):
        if compute_value_digest(value) != digest:
            raise UsageError(
                f"transform or tokenize has modified a {type(value).__name__} that read_records "
                "returned. If the dataset keeps it, a resume would lose that write. Modify a "
                "copy instead, such as copy.deepcopy(record)."
            )
    return result


def copy_for_step(records: Any) -> Any:
    """Copy the containers and arrays of a batch, except those that a checkpoint saves."""
    return _copy_value(records, {}, [], _is_part_of_state)


def set_state_test(is_state_object: Callable[[object], bool] | None) -> None:
    """Call it when a loop opens. The test also applies to the loaders that its steps read."""
    global _is_state_object
    _is_state_object = is_state_object


def _is_part_of_state(value: Any) -> bool:
    if _is_state_object is None:
        return False
    is_tensor = is_library_instance(value, "torch", "Tensor")
    base = value._base if is_tensor else value.base if isinstance(value, np.ndarray) else None
    return _is_state_object(value) or (base is not None and _is_state_object(base))


def _copy_value(
    value: Any, copies: dict[int, Any], uncopied: list[object], is_kept: Callable[[object], bool]
) -> Any:
    if type(value) in _SCALAR_TYPES or is_kept(value):
        return value
    if id(value) in copies:
        return copies[id(value)]
    result = value
    if isinstance(value, np.ndarray | np.void) and not value.dtype.hasobject:
        if value.flags.writeable:  # NumPy refuses writes to the others, which may be large maps.
            result = value.copy("K")
    elif isinstance(value, dict | list | UserDict):
        result = copies[id(value)] = copy.copy(value)
        _copy_items(result, copies, uncopied, is_kept)
    elif type(value) is tuple or (isinstance(value, tuple) and hasattr(value, "_make")):
        result = tuple.__new__(
            type(value), [_copy_value(item, copies, uncopied, is_kept) for item in value]
        )
    elif is_library_instance(value, "torch", "Tensor"):
        result = value.clone()
    elif hasattr(value, "__dict__") and (
        isinstance(value, SimpleNamespace) or dataclasses.is_dataclass(type(value))
    ):
        result = copies[id(value)] = copy.copy(value)
        _copy_items(vars(result), copies, uncopied, is_kept)
    else:
        uncopied.append(value)
    copies[id(value)] = result
    copies[-id(value)] = value  # A mapping may compute its items, whose ids must stay unique.
    return result


def _copy_items(
    container: Any,
    copies: dict[int, Any],
    uncopied: list[object],
    is_kept: Callable[[object], bool],
) -> None:
    is_list = isinstance(container, list)
    if not _SCALAR_TYPES.issuperset(map(type, container if is_list else container.values())):
        for key in range(len(container)) if is_list else list(container):
            container[key] = _copy_value(container[key], copies, uncopied, is_kept)
