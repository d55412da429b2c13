"""Operations on a batch's records: a list, an array, or a dict or tuple of columns."""

from collections.abc import Mapping
from itertools import chain
from typing import Any

import numpy as np

from stepmark.data.layout import IntArray
from stepmark.errors import DataError


def list_records(records: Any, count: int) -> list[Any]:
    """Return one item for each of the `count` records."""
    if isinstance(records, Mapping):
        rows = list_records(tuple(records.values()), count)
        return [dict(zip(records, row, strict=True)) for row in rows]
    if isinstance(records, tuple):
        return list(zip(*(list_records(column, count) for column in records), strict=True))
    if not hasattr(records, "__len__") or len(records) != count:
        raise DataError(
            f"read_records must return a list or array with one record for each of {count} ids, "
            f"or a dict or tuple of such columns; got {records!r:.200}"
        )
    return records if isinstance(records, list) else list(records)


def interleave_records(parts: list[Any], counts: list[int], order: IntArray) -> Any:
    """Concatenate `parts` and index that by `order`. Parts of different forms give a list."""
    first = parts[0]
    if all(isinstance(part, Mapping) and part.keys() == first.keys() for part in parts):
        return {
            key: interleave_records([part[key] for part in parts], counts, order) for key in first
        }
    if all(isinstance(part, tuple) and len(part) == len(first) for part in parts):
        columns = zip(*parts, strict=True)
        return tuple(interleave_records(list(column), counts, order) for column in columns)
    if all(isinstance(part, np.ndarray) for part in parts) and list(map(len, parts)) == counts:
        arrays = [part for part in parts if part.shape != (0,)]  # np.array([]) has no record type.
        if len({(array.shape[1:], array.dtype) for array in arrays}) == 1:
            return np.concatenate(arrays)[order]
    records = list(chain.from_iterable(map(list_records, parts, counts)))
    return list(map(records.__getitem__, order.tolist()))
