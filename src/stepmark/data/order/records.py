"""Operations on a batch's records: a list, an array, a table, or a dict or tuple of columns."""

from collections.abc import Callable, Mapping
from itertools import chain
from operator import is_, methodcaller
from typing import Any

import numpy as np

from stepmark.data.layout import IntArray
from stepmark.data.rules import apply_rule
from stepmark.encoding import is_library_instance
from stepmark.errors import DataError


def list_records(records: Any, count: int) -> list[Any]:
    """Return one item for each of the `count` records."""
    if isinstance(records, Mapping):
        rows = list_records(tuple(records.values()), count)
        return [dict(zip(records, row, strict=True)) for row in rows]
    if isinstance(records, tuple):
        return list(zip(*(list_records(column, count) for column in records), strict=True))
    if _has_length(records, count):
        rows = records if isinstance(records, list) else _list_rows(records)
        if len(rows) == count:
            return rows
    raise DataError(
        f"read_records must return a list, array or table with one record for each of {count} "
        f"ids, or a dict or tuple of such columns; got {records!r:.200}"
    )


def replace_row_tuples(records: Any, count: int, read_sample: Callable[[], Any]) -> Any:
    """Replace each tuple that has one item for each record by a list. The others hold columns.

    A tuple with `count` items of length `count` may be either. read_sample then returns the
    dataset's result for another number of ids, in which only columns keep their number.
    """

    def replace_item(key: Any) -> Any:
        return replace_row_tuples(records[key], count, lambda: read_sample()[key])

    if isinstance(records, Mapping):
        items = {key: replace_item(key) for key in records}
        return records if all(items[key] is records[key] for key in records) else items
    if not isinstance(records, tuple):
        return records
    if len(records) == count and not (_has_columns(records, count) and len(read_sample()) == count):
        return list(records)
    columns = tuple(map(replace_item, range(len(records))))
    return records if all(map(is_, columns, records)) else columns


def _is_column(value: Any, count: int) -> bool:
    if isinstance(value, str | bytes):
        return False
    return _has_length(value, count) or _has_columns(value, count)


def _has_columns(value: Any, count: int) -> bool:
    columns = list(value.values()) if isinstance(value, Mapping) else value
    return isinstance(value, tuple | Mapping) and all(_is_column(c, count) for c in columns)


def _has_length(value: Any, length: int) -> bool:
    try:
        return len(value) == length
    except TypeError:
        return False


def _list_rows(records: Any) -> list[Any]:
    """Iterating over a table yields its columns or their names."""
    for module_name, class_names, list_rows in _TABLE_TYPES:
        if is_library_instance(records, module_name, *class_names) and len(records):
            name = type(records).__name__
            if apply_rule(2, f"the columns of a {module_name} {name} are taken for its records"):
                return list_rows(records)
            return list(records)
    return list(records) if len(records) else []


def _list_pandas_rows(frame: Any) -> list[Any]:
    _check_distinct(list(frame.columns))
    return list(frame.to_dict("records"))


def _list_arrow_rows(table: Any) -> list[Any]:
    _check_distinct(table.schema.names)
    return list(table.to_pylist())


def _check_distinct(names: list[Any]) -> None:
    if len(set(names)) < len(names):
        raise DataError(f"read_records returned a table that repeats a column name: {names}")


_TABLE_TYPES: list[tuple[str, list[str], Callable[[Any], list[Any]]]] = [
    ("pandas", ["DataFrame"], _list_pandas_rows),
    ("polars", ["DataFrame"], methodcaller("to_dicts")),
    ("pyarrow", ["Table", "RecordBatch"], _list_arrow_rows),
]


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
            return _concatenate_arrays(arrays)[order]
    records = list(chain.from_iterable(map(list_records, parts, counts)))
    return list(map(records.__getitem__, order.tolist()))


def _concatenate_arrays(arrays: list[Any]) -> Any:
    masked = [array for array in arrays if is_library_instance(array, "numpy.ma", "MaskedArray")]
    if not (masked and apply_rule(2, "a mix drops the mask of masked arrays")):
        return np.concatenate(arrays)
    result = np.ma.concatenate(arrays)  # type: ignore[no-untyped-call]
    result.fill_value = masked[0].fill_value
    return result
