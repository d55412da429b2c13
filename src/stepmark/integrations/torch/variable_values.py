"""Saves the changed attributes of a dataset or collator, for a resume that reading cannot give.

Reading again repeats only the loader's own changes. A step may also have assigned a curriculum's
setting, or have drawn from a generator in an evaluation. See journal/loader-variable-values.md.
"""

import copy
import os
import random
from collections.abc import Iterable
from typing import Any

import numpy as np
import torch

from stepmark.state.snapshot.credentials import is_credential_name
from stepmark.state.variables.clock_readings import is_clock_reading

MAX_VALUE_BYTES = 4 << 20
"""A larger variable is a cache or a buffer of records."""
MAX_TEXT_LENGTH = 15
"""A longer string may be a secret."""
SavedValues = dict[str, tuple[bool, Any]]
"""By name, whether the attribute has its initial mutable object, and its value."""
_ITEM_BYTES = 32
_OWN_PROCESS_ID = b"<process id>"
"""A collator of `transformers` would replace its generator in a process with another id."""
_ROOT_PREFIXES = ("dataset.", "dataset[", "collate_fn.", "collate_fn[")
_GENERATOR_TYPES = (random.Random, np.random.RandomState, np.random.Generator, torch.Generator)
_REFILLED_TYPES = (list, dict, np.ndarray, torch.Tensor, *_GENERATOR_TYPES)


class VariableValues:
    """Each `variables` has the `values` of a LoaderVariableReader."""

    def __init__(self, variables: dict[str, Any]) -> None:
        self._initial = {
            name: value
            for name, value in variables.items()
            if type(value) in _REFILLED_TYPES and _find_fields(name, variables) is not None
            if _is_small_data(value)
        }
        found = (_find_fields(name, variables) for name in variables)
        self.owners = list({id(fields): fields for fields in found if fields is not None}.values())

    def save_values(self, names: Iterable[str], variables: dict[str, Any]) -> SavedValues:
        """An object that the loop has assigned is not copied, so a snapshot keeps its aliases."""
        saved: SavedValues = {}
        for name in names:
            fields, field = _find_fields(name, variables), name.rpartition(".")[2]
            if fields is None or field not in fields or is_credential_name(field):
                continue
            if type(value := fields[field]) is int and (name[-3:], value) == ("pid", os.getpid()):
                saved[name] = False, _OWN_PROCESS_ID
            elif _is_small_data(value) and not is_clock_reading(value):
                is_initial = name in self._initial and value is self._initial[name]
                saved[name] = is_initial, copy.deepcopy(value) if is_initial else value
        return saved

    def assign_values(self, saved: SavedValues, variables: dict[str, Any]) -> None:
        """The caller compares the digests, which show a value that could not be assigned."""
        for name, (is_initial, value) in saved.items():
            if (fields := _find_fields(name, variables)) is None:
                continue
            if is_initial and _refill_object(self._initial.get(name), value):
                value = self._initial[name]
            elif type(value) is bytes:
                value = os.getpid()
            fields[name.rpartition(".")[2]] = value


def _find_fields(name: str, variables: dict[str, Any]) -> dict[str, Any] | None:
    """Return the attributes of the object that has the variable."""
    owner = variables.get(name.rpartition(".")[0]) if name.startswith(_ROOT_PREFIXES) else None
    fields = getattr(owner, "__dict__", None)
    return fields if type(fields) is dict else None


def _is_small_data(value: Any) -> bool:
    pending, size_bytes = [value], 0
    for item in pending:
        cls = type(item)
        if cls in (list, tuple, dict):
            if (size_bytes := size_bytes + _ITEM_BYTES * (1 + len(item))) <= MAX_VALUE_BYTES:
                pending += [*item, *item.values()] if cls is dict else item
        elif cls is np.ndarray and item.dtype.kind in "biufc":
            size_bytes += item.nbytes
        elif cls is torch.Tensor and item.layout is torch.strided and not item.requires_grad:
            size_bytes += item.untyped_storage().nbytes()
        elif not (
            cls in (type(None), bool, int, float, *_GENERATOR_TYPES)
            or issubclass(cls, np.number | np.bool_)
            or (cls is str and len(item) <= MAX_TEXT_LENGTH and not is_credential_name(item))
        ):
            return False
        if size_bytes > MAX_VALUE_BYTES:
            return False
    return True


def _refill_object(target: Any, value: Any) -> bool:
    """Return False if `target` cannot take that value."""
    cls = type(value)
    if type(target) is not cls:
        return False
    if cls is list:
        target[:] = value
    elif cls is dict:
        target.clear()
        target.update(value)
    elif cls in (np.ndarray, torch.Tensor):
        if (target.shape, target.dtype) != (value.shape, value.dtype):
            return False
        target[...] = value
    elif cls is random.Random:
        target.setstate(value.getstate())
    elif cls is np.random.Generator:
        target.bit_generator.state = value.bit_generator.state
    else:
        target.set_state(value.get_state())
    return True
