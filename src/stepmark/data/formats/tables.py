"""What the formats that pyarrow decodes have in common: schemas, and rows as dicts."""

import functools
import importlib.util
import re
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from itertools import groupby, repeat
from typing import Any

import numpy as np
import xxhash

from stepmark.data.files.shard_files import ShardFiles
from stepmark.data.index.shard_index import TYPE_DETAILS_SEPARATOR
from stepmark.data.layout import IntArray, compute_starts, group_offsets
from stepmark.data.rules import get_rules_version
from stepmark.errors import DataError, UsageError

MAX_BLOCK_BYTES = 2**31
LARGE_BLOCK_BYTES = 4 * 2**20
_MAX_SCHEMA_CHARACTERS = 120


def check_columns(class_name: str, columns: Sequence[str] | None) -> list[str] | None:
    if importlib.util.find_spec("pyarrow") is None:
        raise UsageError(f"{class_name} requires pyarrow; install 'stepmark[parquet]'")
    if columns is not None and (isinstance(columns, str) or not columns):
        raise UsageError(f"columns must be a non-empty list of names, got {columns!r}")
    return None if columns is None else list(dict.fromkeys(columns))


def select_fields(path: str, schema: Any, names: list[str]) -> list[Any]:
    for name in names:
        if schema.get_field_index(name) < 0:
            raise DataError(f"{path!r} must have one column {name!r}; it has {schema.names}")
    return [schema.field(name) for name in names]


def describe_fields(fields: list[Any]) -> str:
    """Return Shard.record_type."""
    from pyarrow.types import is_dictionary

    text = ", ".join(
        f"{field.name!r}: {field.type.value_type if is_dictionary(field.type) else field.type}"
        for field in fields
    )
    if len(text) > _MAX_SCHEMA_CHARACTERS:
        digest = xxhash.xxh3_64_hexdigest(text.encode())
        text = f"{text[:_MAX_SCHEMA_CHARACTERS]}... (digest {digest})"
    # The name of an extension type may omit its parameters.
    extensions = "".join(part for field in fields for part in _describe_extensions(field.type))
    if not extensions or get_rules_version() == 1:
        return f"{{{text}}}"
    return f"{{{text}}}{TYPE_DETAILS_SEPARATOR}{xxhash.xxh3_64_hexdigest(extensions.encode())}"


def _describe_extensions(data_type: Any) -> Iterator[str]:
    import pyarrow

    if isinstance(data_type, pyarrow.ExtensionType):
        yield f", {data_type.storage_type} with {data_type.__arrow_ext_serialize__()!r}"
    if isinstance(data_type, pyarrow.BaseExtensionType):
        yield from _describe_extensions(data_type.storage_type)
    elif isinstance(data_type, pyarrow.DictionaryType):
        yield from _describe_extensions(data_type.value_type)
    else:
        for field in _list_fields(data_type):
            yield from _describe_extensions(field.type)


def merge_fields(files: Iterable[tuple[str, list[Any]]]) -> bytes:
    """Return the serialized schema that holds the fields of each (path, fields) without loss."""
    import pyarrow

    merged: dict[str, tuple[str, Any]] = {}
    for path, fields in files:
        types = {field.name: _normalize_type(field.type) for field in fields}
        merged = merged or {name: (path, data_type) for name, data_type in types.items()}
        if names := sorted(types.keys() ^ merged.keys()):
            other_path, _ = next(iter(merged.values()))
            raise DataError(
                f"only one of {path!r} and {other_path!r} has the columns {names}; "
                "pass columns=[...] to select those that all files have"
            )
        for name, data_type in types.items():
            if not _supports_take(data_type):
                raise DataError(
                    f"column {name!r} of {path!r} has unsupported type {_describe_type(data_type)}"
                )
            other_path, other_type = merged[name]
            schemas = [pyarrow.schema({name: option}) for option in (other_type, data_type)]
            try:
                [common_type] = pyarrow.unify_schemas(schemas).types
                is_compatible = _have_equal_keys(data_type, other_type)
            except pyarrow.ArrowException:
                is_compatible = False
            if not is_compatible:
                raise DataError(
                    f"column {name!r} has type {_describe_type(data_type)} in {path!r}, but "
                    f"{_describe_type(other_type)} in {other_path!r}"
                )
            if common_type != other_type:
                merged[name] = path, common_type
    schema = pyarrow.schema({name: data_type for name, (_, data_type) in merged.items()})
    return bytes(schema.serialize())


def _supports_take(data_type: Any) -> bool:
    """The members of a union or list view are not normalized, and may be views or run-encoded."""
    import pyarrow

    try:
        _take_rows(pyarrow.nulls(1, data_type), np.zeros(1, np.int64))
    except NotImplementedError:
        return False
    return True


def _describe_type(data_type: Any) -> str:
    return repr(re.sub(r"\blarge_(string|binary|list)\b", r"\1", str(data_type)))


def _have_equal_keys(first: Any, second: Any) -> bool:
    """unify_schemas would add the fields that only one of two structs has."""
    children = [
        {field.name: field.type for field in _list_fields(data_type)}
        for data_type in (first, second)
    ]
    return not all(children) or (
        children[0].keys() == children[1].keys()
        and all(_have_equal_keys(child, children[1][name]) for name, child in children[0].items())
    )


def _normalize_type(data_type: Any) -> Any:
    """Return one type for all encodings of the same values. It has 64-bit offsets."""
    import pyarrow
    from pyarrow import types

    if types.is_dictionary(data_type) or types.is_run_end_encoded(data_type):
        return _normalize_type(data_type.value_type)
    if types.is_string(data_type) or types.is_string_view(data_type):
        return pyarrow.large_string()
    if types.is_binary(data_type) or types.is_binary_view(data_type):
        return pyarrow.large_binary()
    if types.is_struct(data_type):
        return pyarrow.struct([(field.name, _normalize_type(field.type)) for field in data_type])
    if types.is_map(data_type):
        return pyarrow.map_(
            _normalize_type(data_type.key_type), _normalize_type(data_type.item_type)
        )
    if isinstance(data_type, pyarrow.ListType | pyarrow.LargeListType | pyarrow.FixedSizeListType):
        return pyarrow.large_list(_normalize_type(data_type.value_type))
    if isinstance(data_type, pyarrow.JsonType) or (
        isinstance(data_type, pyarrow.ExtensionType)
        and data_type.__arrow_ext_scalar_class__() is pyarrow.ExtensionScalar
    ):  # Its values are those of its storage type.
        return _normalize_type(data_type.storage_type)
    return data_type


@functools.lru_cache(16)
def load_schema(serialized: bytes) -> Any:
    import pyarrow

    return pyarrow.ipc.read_schema(pyarrow.py_buffer(serialized))


def validate_table(table: Any) -> None:
    """Accept invalid UTF-8, for which take_rows raises UnicodeDecodeError only in its own row."""
    try:
        table.validate(full=True)
    except ValueError:
        table.validate()
        for column in table.columns:
            for chunk in column.chunks:
                chunk.view(_replace_strings(chunk.type)).validate(full=True)


def _replace_strings(data_type: Any) -> Any:
    """Return the type with the same memory layout that has binary in place of string types."""
    import pyarrow
    from pyarrow import types

    if types.is_dictionary(data_type):
        return pyarrow.dictionary(data_type.index_type, _replace_strings(data_type.value_type))
    if (name := str(data_type)) in ("string", "large_string", "string_view"):
        return pyarrow.type_for_alias(name.replace("string", "binary"))
    return _replace_children(data_type, _replace_strings)


def _replace_children(data_type: Any, replace_type: Callable[[Any], Any]) -> Any:
    """Apply `replace_type` to the fields of a struct, list or map type."""
    import pyarrow
    from pyarrow import types

    fields = [field.with_type(replace_type(field.type)) for field in _list_fields(data_type)]
    if types.is_struct(data_type):
        return pyarrow.struct(fields)
    if types.is_map(data_type):
        return pyarrow.map_(*(field.type for field in fields[0].type))
    if types.is_list(data_type):
        return pyarrow.list_(*fields)
    if types.is_large_list(data_type):
        return pyarrow.large_list(*fields)
    if types.is_fixed_size_list(data_type):
        return pyarrow.list_(*fields, data_type.list_size)
    return data_type


def _list_fields(data_type: Any) -> list[Any]:
    return list(map(data_type.field, range(data_type.num_fields)))


def _has_encoding(data_type: Any) -> bool:
    import pyarrow

    return isinstance(data_type, pyarrow.DictionaryType | pyarrow.RunEndEncodedType) or any(
        _has_encoding(field.type) for field in _list_fields(data_type)
    )


def _normalize_array(array: Any) -> Any:
    """Convert to _normalize_type. pyarrow's casts decode only dictionaries of simple values."""
    import pyarrow

    source_type, target_type = array.type, _normalize_type(array.type)
    if source_type == target_type:
        return array
    if isinstance(array, pyarrow.ExtensionArray):
        return _normalize_array(array.storage)
    if not _has_encoding(source_type):
        return array.cast(target_type)
    if isinstance(array, pyarrow.DictionaryArray):
        return _normalize_array(array.dictionary).take(array.indices)
    if isinstance(array, pyarrow.RunEndEncodedArray):
        rows = np.arange(array.offset, array.offset + len(array))
        run_indexes = array.run_ends.to_numpy().searchsorted(rows, "right")
        return _take_rows(_normalize_array(array.values), run_indexes)
    if isinstance(array, pyarrow.StructArray):
        children = [_normalize_array(array.field(index)) for index in range(len(source_type))]
        mask = array.is_null() if array.null_count else None  # A map's entries must have none.
        return pyarrow.StructArray.from_arrays(children, type=target_type, mask=mask)
    list_type = _replace_children(source_type, _normalize_type)
    values = _normalize_array(array.values).cast(list_type.field(0).type)
    buffers = array.buffers()[: source_type.num_buffers]
    return pyarrow.Array.from_buffers(
        list_type, len(array), buffers, offset=array.offset, children=[values]
    ).cast(target_type)


def cast_table(table: Any, schema: Any) -> Any:
    """Convert a table, or a dict of columns, to the result of merge_fields."""
    import pyarrow

    columns = []
    for field in schema:
        column = table[field.name]
        if column.type != field.type:
            chunks = list(map(_normalize_array, getattr(column, "chunks", [column])))
            column = pyarrow.chunked_array(chunks, _normalize_type(column.type))
        columns.append(column)
    return pyarrow.Table.from_arrays(columns, schema=schema)


def release_memory(files: ShardFiles) -> None:
    """Return the last window's pages to the system before all blocks of the next are fetched."""
    import pyarrow

    if files.is_remote:
        pyarrow.default_memory_pool().release_unused()


class TableWindow:
    """Consecutive tables with one schema, for random access."""

    def __init__(self, tables: Iterable[Any]) -> None:
        import pyarrow

        # take() is O(batch size) only with one chunk per column. Large tables are not joined.
        self.parts: list[Any] = []
        for is_large, group in groupby(tables, _is_large):
            parts = group if is_large else [pyarrow.concat_tables(group)]  # noqa: B031
            self.parts += map(pyarrow.Table.combine_chunks, parts)
        self._starts = compute_starts(list(map(len, self.parts)))

    def take_rows(self, offsets: IntArray) -> list[dict[str, Any]]:
        import pyarrow

        if len(self.parts) == 1:
            return _convert_rows(_take_rows(self.parts[0], offsets))
        groups, inverse = group_offsets(self._starts, offsets)
        tables = [_take_rows(self.parts[index], part_offsets) for index, part_offsets in groups]
        rows = _convert_rows(pyarrow.concat_tables(tables))
        return list(map(rows.__getitem__, inverse.tolist()))


def _is_large(table: Any) -> bool:
    """Table.nbytes has a segmentation fault on an empty union array."""
    return bool(table.get_total_buffer_size() >= LARGE_BLOCK_BYTES)


def _take_rows(table: Any, offsets: IntArray) -> Any:
    """pyarrow would import pandas, if it is installed, to convert a NumPy array."""
    import pyarrow

    buffer = pyarrow.py_buffer(np.ascontiguousarray(offsets, np.int64))
    return table.take(pyarrow.Array.from_buffers(pyarrow.int64(), len(offsets), [None, buffer]))


def _convert_rows(table: Any) -> list[dict[str, Any]]:
    """Equivalent to Table.to_pylist, which takes twice as long for short rows."""
    rows = list(map(dict.copy, repeat(dict.fromkeys(table.column_names), len(table))))
    for name, column in zip(table.column_names, table.columns, strict=True):
        for row, value in zip(rows, _convert_column(name, column), strict=True):
            row[name] = value
    return rows


def _convert_column(name: str, column: Any) -> Any:
    # pyarrow truncates the nanoseconds of a time, and needs pandas for those of other types.
    if "time64[ns]" not in str(column.type):
        with suppress(ValueError, OverflowError):
            return column.to_pylist()
    try:
        return list(map(_convert_scalar, column))
    except UnicodeDecodeError:
        raise
    except (ValueError, OverflowError) as error:
        raise DataError(f"column {name!r} has a value that Python cannot hold: {error}") from error


def _convert_scalar(scalar: Any) -> Any:
    """Like as_py, but return a NumPy scalar for nanoseconds that it cannot represent."""
    import pyarrow

    if not scalar.is_valid:
        return None
    if isinstance(scalar, pyarrow.StructScalar):
        return {name: _convert_scalar(value) for name, value in scalar.items()}
    if isinstance(scalar, pyarrow.MapScalar):
        return [tuple(_convert_scalar(entry).values()) for entry in scalar.values]
    if isinstance(scalar, pyarrow.ListScalar):
        return list(map(_convert_scalar, scalar.values))
    if getattr(scalar.type, "unit", "") != "ns" or scalar.value % 1000 == 0:
        return scalar.as_py()
    if not isinstance(scalar, pyarrow.Time64Scalar):
        with suppress(ValueError):
            return scalar.as_py()
    is_timestamp = isinstance(scalar, pyarrow.TimestampScalar)
    return (np.datetime64 if is_timestamp else np.timedelta64)(scalar.value, "ns")


@contextmanager
def report_arrow_errors(path: str, format_name: str, offset: int | None = None) -> Iterator[None]:
    """Convert decoding errors. pyarrow reports some as OSError, although it does no I/O here."""
    try:
        yield
    except (OSError, ValueError, OverflowError, NotImplementedError) as error:
        position = "" if offset is None else f" at byte {offset}"
        raise DataError(
            f"{path!r} has malformed {format_name} data{position}: {str(error)!r}"
        ) from error
