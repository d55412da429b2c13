"""Hive partitioning: columns whose values are in directory names such as label=cat."""

import datetime
import os
from collections.abc import Callable, Mapping
from contextlib import suppress
from itertools import takewhile
from typing import Any
from urllib.parse import unquote_to_bytes

from stepmark.errors import DataError

_NULL_VALUE = "__HIVE_DEFAULT_PARTITION__"
# A type is inferred only if every value is spelled as a writer would, so "007" stays a string.
_IS_CANONICAL: dict[str, Callable[[str], bool]] = {
    "int64": lambda text: str(int(text)) == text,
    "bool": lambda text: text in ("true", "false"),
    "double": lambda text: repr(float(text)) in (text, f"{text}.0"),
    "date32": lambda text: str(datetime.date.fromisoformat(text)) == text,
    "timestamp[us]": lambda text: str(datetime.datetime.fromisoformat(text))[:19] == text[:19],
}
_PANDAS_STRING_TYPES = {"unicode", "str", "string"}


def parse_partition(root: str, name: str) -> dict[str, str | None]:
    """Return the values in the directories below `root`, and in those directly above the file."""
    *directories, _ = (root + name).split("/")
    adjacent = list(takewhile(lambda directory: "=" in directory, reversed(directories)))
    partition = {}
    for directory in directories[len(directories) - max(len(adjacent), name.count("/")) :]:
        key, separator, value = directory.partition("=")
        if key and separator:
            try:
                key, value = (unquote_to_bytes(os.fsencode(text)).decode() for text in (key, value))
            except UnicodeError as error:
                raise DataError(
                    f"the partition {directory!r} of {root + name!r} is not UTF-8"
                ) from error
            partition[key] = None if value == _NULL_VALUE else value
    return partition


def choose_partition_types(
    partitions: list[dict[str, str | None]], file_schema: Any, declared_types: Mapping[str, Any]
) -> dict[str, Any]:
    """Return the Arrow type of each partition column. Only pandas records anything about it."""
    import pyarrow

    string_names = {
        column["name"]
        for column in (file_schema.pandas_metadata or {}).get("columns", [])
        if _PANDAS_STRING_TYPES & {column["pandas_type"], column["numpy_type"]}
    }
    types = {}
    for name in {name for partition in partitions for name in partition}:
        values = [value for partition in partitions if (value := partition.get(name)) is not None]
        array = pyarrow.array(values, pyarrow.string())
        try:
            types[name] = array.cast(declared_types.get(name, "string")).type
        except (ValueError, TypeError, NotImplementedError) as error:
            raise DataError(
                f"partition_types[{name!r}] does not fit its values: {error}"
            ) from error
        if name in declared_types or name in string_names:
            continue
        for type_name, is_canonical in _IS_CANONICAL.items():
            with suppress(ValueError):
                if all(map(is_canonical, values)):
                    types[name] = array.cast(type_name).type
                    break
    return types
