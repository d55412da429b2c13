"""Parquet shards. Each row group is a block, and pyarrow decodes only verified bytes."""

import functools
import importlib.util
import io
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager
from typing import Any

import xxhash

from stepmark.data.file_dataset import FileDataset, FileReader, LoadedBlock
from stepmark.data.index import Block, Shard, describe_block, pack_blocks
from stepmark.data.layout import IntArray
from stepmark.data.shard_files import Paths
from stepmark.errors import DataError, UsageError

MAX_ROW_GROUP_BYTES = 2**31
_MAGIC = b"PAR1"
_TRAILER_BYTES = 8
_MAX_SCHEMA_CHARACTERS = 120
_CACHED_FOOTER_COUNT = 32


class ParquetDataset(FileDataset[Any]):
    """Parquet files with one schema. `Batch.records` is a list with one dict per row.

    `columns` selects top-level columns; the default is all of them.
    """

    def __init__(
        self,
        paths: Paths,
        columns: Sequence[str] | None = None,
        *,
        storage_options: Mapping[str, Any] | None = None,
    ) -> None:
        if importlib.util.find_spec("pyarrow") is None:
            raise UsageError("ParquetDataset requires pyarrow; install 'stepmark[parquet]'")
        if columns is not None and (isinstance(columns, str) or not columns):
            raise UsageError(f"columns must be a non-empty list of names, got {columns!r}")
        self._columns = None if columns is None else list(dict.fromkeys(columns))
        self._load_footer = functools.lru_cache(_CACHED_FOOTER_COUNT)(_load_footer)
        super().__init__(paths, storage_options, f"parquet(columns={self._columns})")

    def scan_shard(self, reader: FileReader, block_bytes: int) -> Shard:
        footer = _read_footer(reader)
        footer_offset = reader.file.size - len(footer)
        with _report_arrow_errors(reader, footer_offset):
            metadata = _parse_footer(footer)
            schema = _remove_dictionary_types(metadata.schema.to_arrow_schema())
        record_type = self._describe_schema(reader, schema)
        column_indexes = [
            index
            for index in range(metadata.num_columns)
            if self._is_selected(metadata.schema.column(index).path)
        ]
        blocks = []
        payload_bytes = 0
        for row_group in _list_row_groups(metadata).values():
            chunks = [row_group.column(index) for index in column_indexes]
            start = min(map(_get_chunk_offset, chunks))
            end = max(_get_chunk_offset(chunk) + chunk.total_compressed_size for chunk in chunks)
            if not 0 < start < end <= min(footer_offset, start + MAX_ROW_GROUP_BYTES):
                raise DataError(
                    f"{reader.path!r} has a row group at bytes {start} to {end}; expected at most "
                    f"{MAX_ROW_GROUP_BYTES} bytes that end before the footer at {footer_offset}"
                )
            data = reader.read_range(start, end - start)
            blocks.append(describe_block(start, data, row_group.num_rows))
            payload_bytes += sum(chunk.total_uncompressed_size for chunk in chunks)
        footer_block = describe_block(footer_offset, footer, 0)
        return Shard(reader.file, pack_blocks(blocks), payload_bytes, record_type, footer_block)

    def decode_window(self, blocks: Iterator[LoadedBlock], record_count: int) -> Any:
        import pyarrow

        tables = [self._decode_row_group(block) for block in blocks]
        # Shards may differ in nullability. One chunk per column makes take() O(batch size).
        return pyarrow.concat_tables(tables, promote_options="default").combine_chunks()

    def take_records(self, window: Any, offsets: IntArray) -> Any:
        return window.take(offsets).to_pylist()

    def _decode_row_group(self, block: LoadedBlock) -> Any:
        import pyarrow.parquet

        assert block.shard.footer is not None
        metadata, row_group_indexes = self._load_footer(block.reader, block.shard.footer)
        row_group_index = row_group_indexes[(block.shard.blocks["offset"] == block.offset).argmax()]
        with _report_arrow_errors(block.reader, block.offset):
            file = pyarrow.parquet.ParquetFile(
                _BlockStream(block),
                metadata=metadata,
                pre_buffer=False,
                page_checksum_verification=True,
            )
            table = file.read_row_group(row_group_index, self._columns, use_threads=False)
            if table.num_rows != block.record_count:
                raise ValueError(f"expected {block.record_count} rows, got {table.num_rows}")
            table.validate(full=True)
        return table.cast(_remove_dictionary_types(table.schema))

    def _is_selected(self, column_path: str) -> bool:
        return self._columns is None or any(
            f"{column_path}.".startswith(f"{name}.") for name in self._columns
        )

    def _describe_schema(self, reader: FileReader, schema: Any) -> str:
        names = self._columns or schema.names
        for name in names:
            if schema.names.count(name) != 1:
                raise DataError(
                    f"{reader.path!r} must have one column {name!r}; it has {schema.names}"
                )
        text = ", ".join(f"{name!r}: {schema.field(name).type}" for name in names)
        if len(text) > _MAX_SCHEMA_CHARACTERS:
            digest = xxhash.xxh3_64_hexdigest(text.encode())
            text = f"{text[:_MAX_SCHEMA_CHARACTERS]}... (digest {digest})"
        return f"{{{text}}}"


class _BlockStream(io.RawIOBase):
    """A view of a file in which only one loaded block is readable."""

    def __init__(self, block: LoadedBlock) -> None:
        self._block = block
        self._position = 0

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = io.SEEK_SET) -> int:
        self._position = offset + (0, self._position, self._block.shard.file.size)[whence]
        return self._position

    def read(self, size: int = -1) -> bytes:
        start = self._position - self._block.offset
        if not 0 <= start <= len(self._block.data):
            raise ValueError(f"byte {self._position} is outside the row group")
        # For files from old writers, pyarrow requests up to 100 unused bytes past a column chunk.
        self._position += size
        return self._block.data[start : start + size].ljust(size, b"\0")


def _read_footer(reader: FileReader) -> bytes:
    size = reader.file.size
    trailer = reader.read_range(max(0, size - _TRAILER_BYTES), _TRAILER_BYTES)
    footer_size = int.from_bytes(trailer[:4], "little") + _TRAILER_BYTES
    if not trailer.endswith(_MAGIC) or footer_size > size:
        raise DataError(f"{reader.path!r} has no Parquet footer at its end, byte {size}")
    return reader.read_range(size - footer_size, footer_size)


def _load_footer(reader: FileReader, footer: Block) -> tuple[Any, list[int]]:
    """Return an indexed file's verified metadata, and the row group index of each block."""
    metadata = _parse_footer(reader.read_block(footer))
    return metadata, list(_list_row_groups(metadata))


def _parse_footer(footer: bytes) -> Any:
    import pyarrow.parquet

    return pyarrow.parquet.read_metadata(pyarrow.BufferReader(_MAGIC + footer))


def _remove_dictionary_types(schema: Any) -> Any:
    """Use plain values, since the shards' merged dictionary can overflow their index type."""
    import pyarrow

    return pyarrow.schema(
        field.with_type(field.type.value_type) if pyarrow.types.is_dictionary(field.type) else field
        for field in schema
    )


def _list_row_groups(metadata: Any) -> dict[int, Any]:
    """Return the row groups that have rows, by index."""
    row_groups = map(metadata.row_group, range(metadata.num_row_groups))
    return {index: group for index, group in enumerate(row_groups) if group.num_rows}


def _get_chunk_offset(chunk: Any) -> int:
    return int(min(chunk.dictionary_page_offset or chunk.data_page_offset, chunk.data_page_offset))


@contextmanager
def _report_arrow_errors(reader: FileReader, offset: int) -> Iterator[None]:
    """Convert decoding errors. pyarrow reports some as OSError, although it does no I/O here."""
    try:
        yield
    except (OSError, ValueError, NotImplementedError) as error:
        raise DataError(
            f"{reader.path!r} has malformed Parquet data at byte {offset}: {str(error)!r}"
        ) from error
