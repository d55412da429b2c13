"""Keeps a transform, a tokenizer or a step from modifying the records of a user's dataset.

A dataset in memory would return the modified record in the next epoch, but not after a resume.
"""

import copy
import dataclasses
import weakref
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


def call_with_copy(function: Callable[..., Any], record: Any, *arguments: Any) -> Any:
    """Copy the containers and arrays of `record`. Raise UsageError if another object changes."""
    uncopied: list[object] = []
    record = _copy_value(record, {}, uncopied)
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


_modified_objects = weakref.WeakValueDictionary[int, object]()
"""By id, the uncopied objects that a step has modified. Most are gone once that step ends."""


class StepCopies:
    """Gives each step a copy of the containers and arrays of its batch.

    A step may modify any other object, unless the dataset returns that object again.
    """

    def __init__(self) -> None:
        self._digests: list[tuple[weakref.ref[object], int]] = []
        """Of the uncopied objects of the last batch."""

    def copy_records(self, records: Any) -> Any:
        self.end_step()
        uncopied: list[object] = []
        records = _copy_value(records, {}, uncopied)
        for value in uncopied:
            if id(value) in _modified_objects:
                raise UsageError(
                    f"a step has modified a {type(value).__name__} that read_records has now "
                    "returned again, so a resume would lose that write. Modify a copy instead, "
                    "such as copy.deepcopy(record)."
                )
            if type(value).__weakrefoffset__:
                self._digests.append((weakref.ref(value), compute_value_digest(value)))
        return records

    def end_step(self) -> None:
        for reference, digest in self._digests:
            if (value := reference()) is not None and compute_value_digest(value) != digest:
                _modified_objects[id(value)] = value
        self._digests = []


def _copy_value(value: Any, copies: dict[int, Any], uncopied: list[object]) -> Any:
    if type(value) in _SCALAR_TYPES:
        return value
    if id(value) in copies:
        return copies[id(value)]
    result = value
    if isinstance(value, np.ndarray | np.void) and not value.dtype.hasobject:
        if value.flags.writeable:  # NumPy refuses writes to the others, which may be large maps.
            result = value.copy("K")
    elif isinstance(value, dict | list | UserDict):
        result = copies[id(value)] = copy.copy(value)
        _copy_items(result, copies, uncopied)
    elif type(value) is tuple or (isinstance(value, tuple) and hasattr(value, "_make")):
        result = tuple.__new__(type(value), [_copy_value(item, copies, uncopied) for item in value])
    elif is_library_instance(value, "torch", "Tensor"):
        result = value.clone()
    elif hasattr(value, "__dict__") and (
        isinstance(value, SimpleNamespace) or dataclasses.is_dataclass(type(value))
    ):
        result = copies[id(value)] = copy.copy(value)
        _copy_items(vars(result), copies, uncopied)
    else:
        uncopied.append(value)
    copies[id(value)] = result
    copies[-id(value)] = value  # A mapping may compute its items, whose ids must stay unique.
    return result


def _copy_items(container: Any, copies: dict[int, Any], uncopied: list[object]) -> None:
    is_list = isinstance(container, list)
    if not _SCALAR_TYPES.issuperset(map(type, container if is_list else container.values())):
        for key in range(len(container)) if is_list else list(container):
            container[key] = _copy_value(container[key], copies, uncopied)
