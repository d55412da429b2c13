"""Digests every row of a dataset's tables and lists of paths. Cursors store the results.

The same files may be in another directory on another machine, so the strings of a column count
without their common directory.
"""

import itertools
import sys
from collections.abc import Callable, Iterator
from pathlib import PurePath
from typing import Any

import numpy as np

from stepmark.data.digests import compute_value_digest
from stepmark.encoding import is_library_instance

_SLICE_ROW_COUNT = 4096
"""Bounds the memory of a digest. The result depends on it."""
_MAX_PATH_DEPTH = 3


def is_table(value: Any) -> bool:
    """Whether compute_table_digest accepts `value`."""
    if isinstance(value, np.ndarray):
        is_text = value.dtype.kind in "UT" and value.ndim > 0
        return is_text or (value.dtype == object and value.ndim > 0 and _begins_with_text(value))
    return (
        (isinstance(value, list | tuple) and bool(value) and _has_path(value[0]))
        or is_library_instance(value, "pandas", "DataFrame", "Series")
        or is_library_instance(value, "pandas.api.extensions", "ExtensionArray")
        or is_library_instance(value, "polars", "DataFrame", "Series")
        or is_library_instance(value, "pyarrow", "Table")
    )


def is_path(value: object) -> bool:
    """A URL is one too. A sentence with a slash is not."""
    if isinstance(value, str):
        return "/" in value and (" " not in value or value.startswith("/"))
    return isinstance(value, PurePath)


def compute_table_digest(table: Any, report_progress: Callable[[int, int], None]) -> int:
    digests = []
    for start in range(0, len(table), _SLICE_ROW_COUNT):
        report_progress(start, len(table))
        rows = getattr(table, "iloc", table)[start : start + _SLICE_ROW_COUNT]
        digests.append(compute_value_digest(list(_generate_columns(rows))))
    return compute_value_digest(digests)


def _generate_columns(rows: Any) -> Iterator[object]:
    if is_library_instance(rows, "pyarrow", "Table"):
        yield rows.column_names
        yield from map(_strip_arrow_directory, rows.flatten().columns)
    elif is_library_instance(rows, "pandas", "DataFrame", "Series"):
        for name, column in [(None, rows.index), *sys.modules["pandas"].DataFrame(rows).items()]:
            yield name, *_generate_columns(column.to_numpy())
    elif is_library_instance(rows, "polars", "DataFrame", "Series"):
        for column in sys.modules["polars"].DataFrame(rows).get_columns():
            yield column.name, *_generate_columns(column.to_numpy())
    elif isinstance(rows, np.ndarray):
        yield _strip_directories(rows.tolist()) if rows.dtype.kind in "UTO" else rows
    else:
        yield _strip_directories(list(rows))


def _strip_directories(values: list[Any]) -> list[Any]:
    """Records that hold a path are split into a column for each field."""
    if _has_path(values[0]) and all(isinstance(value, dict) for value in values):
        keys = dict.fromkeys(itertools.chain.from_iterable(values))
        return [{key: _strip_directories([value.get(key) for value in values]) for key in keys}]
    if _has_path(values[0]) and all(isinstance(value, list | tuple) for value in values):
        return [_strip_directories(list(column)) for column in itertools.zip_longest(*values)]
    values = [str(value) if isinstance(value, PurePath) else value for value in values]
    length = _measure_directory([value for value in values if isinstance(value, str)])
    return [value[length:] if isinstance(value, str) else value for value in values]


def _strip_arrow_directory(column: Any) -> Any:
    from pyarrow import compute

    if str(column.type) not in ("string", "large_string"):
        return column
    bounds = compute.min_max(column).as_py().values()
    length = _measure_directory([bound or "" for bound in bounds])
    return compute.utf8_replace_slice(column, 0, length, "") if length else column


def _measure_directory(strings: list[str]) -> int:
    """Return the length of the directory with which all `strings` begin."""
    first, last = min(strings, default=""), max(strings, default="")
    length = 0
    while (end := first.find("/", length) + 1) and last.startswith(first[length:end], length):
        length = end
    return length


def _has_path(value: Any, depth: int = _MAX_PATH_DEPTH) -> bool:
    if isinstance(value, list | tuple | dict):
        items = value.values() if isinstance(value, dict) else value
        return depth > 0 and any(_has_path(item, depth - 1) for item in items)
    return is_path(value)


def _begins_with_text(array: Any) -> bool:
    return any(isinstance(item, str | PurePath) for item in array[:1].flat)
