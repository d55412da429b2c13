"""Notices that code outside the loader has changed its dataset or collator.

Only then may a resume give up the comparison of earlier batches. It runs around each read, so it
sees only what is cheap to see, and a change that it misses refuses a resume.
"""

import random
from typing import Any

import numpy as np
import torch

MAX_FIELD_COUNT = 256
MAX_ITEM_COUNT = 256
_SCALAR_TYPES = (bool, int, float, str)


class StepWrites:
    """`owners` has the attributes of each object, the outermost first."""

    def __init__(self, owners: list[dict[str, Any]]) -> None:
        self._owners, field_count = [], 0
        for fields in owners:
            if (field_count := field_count + len(fields)) <= MAX_FIELD_COUNT:
                self._owners.append(fields)
        self._readings: list[object] | None = None

    def end_read(self) -> None:
        self._readings = self._read_fields()

    def has_changed(self) -> bool:
        """Compare with the last `end_read`."""
        return self._readings is not None and self._readings != self._read_fields()

    def _read_fields(self) -> list[object]:
        return [_read_value(value) for fields in self._owners for value in fields.values()]


def _read_value(value: Any) -> object:
    cls = type(value)
    if cls in _SCALAR_TYPES:
        return [value]  # A list compares by identity first, so a NaN equals itself.
    if cls is random.Random:
        return value.getstate()
    if cls is torch.Generator:
        return value.get_state().numpy().tobytes()
    if cls is np.random.Generator:
        return _list_leaves(value.bit_generator.state)
    if cls is np.random.RandomState:
        return _list_leaves(value.get_state(legacy=False))
    if cls is np.ndarray and value.size <= MAX_ITEM_COUNT:
        return id(value), value.tobytes()
    if cls is torch.Tensor and not value.is_inference():
        return id(value), value._version
    if cls in (list, dict) and len(value) <= MAX_ITEM_COUNT:
        items = value.values() if cls is dict else value
        return id(value), [item if type(item) in _SCALAR_TYPES else id(item) for item in items]
    return id(value), len(value) if cls in (list, dict) else 0


def _list_leaves(state: Any) -> object:
    if type(state) is dict:
        return list(map(_list_leaves, state.values()))
    return state.tobytes() if type(state) is np.ndarray else state
