"""Parquet footers: reading a file's own, and building one for the row groups of a window.

A file's footer describes every column of every row group, and pyarrow parses only whole footers.
A window takes a few row groups from many files, so it gets a footer of its own. The field numbers
are those of parquet.thrift, in Thrift's compact protocol.
"""

import base64
import functools
import struct
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any, NamedTuple

from stepmark.data.files.file_reader import FileReader
from stepmark.data.formats.tables import load_schema
from stepmark.data.formats.thrift import find_list_offsets
from stepmark.errors import DataError

Chunk = tuple[int, int, int, int]  # A column chunk's offset, length, value count and codec.
CHUNK_FORMAT = struct.Struct("<qIqB")

_MAGIC = b"PAR1"
_TRAILER_BYTES = 8
# pyarrow reports LZ4_RAW as "LZ4", and has no name for Hadoop's LZ4.
_CODECS = ["UNCOMPRESSED", "SNAPPY", "GZIP", "LZO", "BROTLI", "UNKNOWN", "ZSTD", "LZ4"]
_CODEC_NUMBERS = {name: number for number, name in enumerate(_CODECS)} | {"LZ4_RAW": 7}

# ColumnChunk {2: file_offset, 3: ColumnMetaData {1: type, 2: encodings, 3: path_in_schema,
# 4: codec, 5: num_values, 6: total_uncompressed_size, 7: total_compressed_size,
# 9: data_page_offset}}
_COLUMN_CHUNK = b"\x26\0\x1c\x15%b\x19\x05\x19\x08\x15%b\x16%b\x16\0\x16%b\x26%b\0\0"
# RowGroup {1: columns, 2: total_byte_size, 3: num_rows}
_ROW_GROUP = b"\x19%b\x16\0\x16%b\0"
# FileMetaData {1: version and 2: schema, 3: num_rows, 4: row_groups, 5: key_value_metadata,
# 6: created_by}
_FILE_METADATA = b"%b\x16%b\x19%b\x19%b\x18%b\0"
# KeyValue {1: key, 2: value}
_ARROW_SCHEMA_ENTRY = b"\x18\x0cARROW:schema\x18%b\0"


@dataclass(frozen=True)
class FooterTemplate:
    """The part of a footer that does not depend on the row groups.

    Attributes:
        prefix: The encoded version and schema.
        column_types: The physical type of each selected leaf column, by index.
    """

    prefix: bytes
    arrow_schema: bytes
    created_by: bytes
    column_count: int
    column_types: dict[int, int]

    def build_metadata(self, row_groups: list[tuple[int, list[Chunk]]]) -> Any:
        """Return the FileMetaData for `row_groups`, which are (row count, chunks)."""
        encoded_groups = []
        for row_count, chunks in row_groups:
            # pyarrow 21 takes the number of rows to read from a column that may be unselected.
            columns = [_encode_chunk(0, 0, row_count, 0, 0)] * self.column_count
            for (index, column_type), (offset, length, value_count, codec) in zip(
                self.column_types.items(), chunks, strict=True
            ):
                columns[index] = _encode_chunk(column_type, codec, value_count, length, offset)
            encoded_groups.append(_ROW_GROUP % (_encode_list(columns), _encode_integer(row_count)))
        row_count = sum(row_count for row_count, _ in row_groups)
        return self.parse_row_groups(b"".join(encoded_groups), len(row_groups), row_count)

    def parse_row_groups(self, encoded_groups: bytes, group_count: int, row_count: int) -> Any:
        """Return the FileMetaData for consecutive RowGroup structs."""
        entries = [_ARROW_SCHEMA_ENTRY % _encode_bytes(self.arrow_schema)]
        encoded = _FILE_METADATA % (
            self.prefix,
            _encode_integer(row_count),
            _encode_list_header(group_count) + encoded_groups,
            _encode_list(entries if self.arrow_schema else []),
            _encode_bytes(self.created_by),
        )
        return parse_footer(encoded + len(encoded).to_bytes(4, "little") + _MAGIC)


_PHYSICAL_TYPES = [
    "BOOLEAN", "INT32", "INT64", "INT96", "FLOAT", "DOUBLE", "BYTE_ARRAY", "FIXED_LEN_BYTE_ARRAY"
]  # fmt: skip


def create_template(footer: bytes, metadata: Any, column_indexes: list[int]) -> FooterTemplate:
    # A schema contains no i64 field that is followed by a list, as num_rows is.
    row_count_field = b"\x16%b\x19" % _encode_integer(metadata.num_rows)
    schema = get_schema(metadata)
    if arrow_schema := (metadata.metadata or {}).get(b"ARROW:schema", b""):
        # pandas stores each file's row count here, which would give each file its own template.
        stored = load_schema(base64.b64decode(arrow_schema)).remove_metadata()
        arrow_schema = base64.b64encode(stored.serialize())
    return FooterTemplate(
        footer[: footer.index(b"\0" + row_count_field) + 1],
        arrow_schema,
        (metadata.created_by or "").encode(),
        metadata.num_columns,
        {
            index: _PHYSICAL_TYPES.index(schema.column(index).physical_type)
            for index in column_indexes
        },
    )


class RowGroup(NamedTuple):
    """The selected columns of a row group. `number` is its position in the footer."""

    number: int
    row_count: int
    chunks: list[Chunk]
    payload_bytes: int

    @property
    def offset(self) -> int:
        return self.chunks[0][0] if self.chunks else 0


def describe_row_groups(metadata: Any, template: FooterTemplate) -> Iterator[RowGroup]:
    """Yield the row groups that have rows."""
    for number, group in enumerate(map(metadata.row_group, range(metadata.num_row_groups))):
        if group.num_rows:
            columns = list(map(group.column, template.column_types))
            payload_bytes = sum([column.total_uncompressed_size for column in columns])
            yield RowGroup(
                number, group.num_rows, list(map(_describe_chunk, columns)), payload_bytes
            )


def find_row_group_offsets(footer: bytes) -> list[int]:
    """Return where each RowGroup struct of a valid footer starts, followed by the end."""
    return find_list_offsets(footer, field_number=4)


def _describe_chunk(chunk: Any) -> Chunk:
    """Writers store an offset of 0 for an absent page."""
    data_offset = chunk.data_page_offset
    offset = min(chunk.dictionary_page_offset or data_offset, data_offset)
    return offset, chunk.total_compressed_size, chunk.num_values, _CODEC_NUMBERS[chunk.compression]


def read_footer(reader: FileReader) -> bytes:
    size = reader.file.size
    trailer = reader.read_range(max(0, size - _TRAILER_BYTES), _TRAILER_BYTES)
    footer_size = int.from_bytes(trailer[:4], "little") + _TRAILER_BYTES
    if not trailer.endswith(_MAGIC) or footer_size > size:
        raise DataError(
            f"{reader.path!r} has no Parquet footer at its end, byte {size}. If it is no part of "
            "the dataset, pass a pattern that does not match it, such as 'directory/**/*.parquet'."
        )
    return reader.read_range(size - footer_size, footer_size)


def parse_footer(footer: bytes) -> Any:
    import pyarrow.parquet

    return pyarrow.parquet.read_metadata(pyarrow.BufferReader(_MAGIC + footer))


def get_schema(metadata: Any) -> Any:
    """`metadata.schema` would form a cycle that keeps the parsed footer until a collection."""
    import pyarrow.parquet

    return pyarrow.parquet.ParquetSchema(metadata)


@functools.lru_cache(1024)
def _encode_chunk(*fields: int) -> bytes:
    return _COLUMN_CHUNK % tuple(map(_encode_integer, fields))


def _encode_varint(value: int) -> bytes:
    encoded = []
    while value > 0x7F:
        encoded.append(value & 0x7F | 0x80)
        value >>= 7
    return bytes([*encoded, value])


@functools.lru_cache(1024)
def _encode_integer(value: int) -> bytes:
    """Return the zigzag encoding of a non-negative integer."""
    return _encode_varint(2 * value)


def _encode_bytes(value: bytes) -> bytes:
    return _encode_varint(len(value)) + value


def _encode_list(structs: list[bytes]) -> bytes:
    return _encode_list_header(len(structs)) + b"".join(structs)


def _encode_list_header(struct_count: int) -> bytes:
    return b"\xfc" + _encode_varint(struct_count)
