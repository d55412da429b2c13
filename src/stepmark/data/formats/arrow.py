"""Arrow IPC shards, in the file and the stream format. A block is a run of record batches."""

import functools
import threading
from bisect import bisect_right
from collections.abc import Iterator, Mapping, Sequence
from typing import Any

import msgspec
import xxhash

from stepmark.data.files.compression import SeekableStream
from stepmark.data.files.directories import match_saved_directory
from stepmark.data.files.file_reader import FileReader, LoadedBlock
from stepmark.data.files.scan_stream import ScanStream
from stepmark.data.files.shard_files import Paths, Ranges
from stepmark.data.formats import tables
from stepmark.data.formats.file_dataset import FileDataset
from stepmark.data.index.shard_index import Block, BlockRule, Shard, describe_block, pack_blocks
from stepmark.data.layout import IntArray
from stepmark.data.rules import get_rules_version
from stepmark.errors import DataError

_FILE_MAGIC = b"ARROW1"


class _ShardDetails(msgspec.Struct, array_like=True):
    """Shard.details.

    Attributes:
        headers: The schema, dictionaries and footer, which are needed to decode a record batch.
        first_batches: The first record batch of each block, followed by the batch count.
        reset_offsets: Where a stream replaces all of its dictionaries.
    """

    is_stream: bool
    headers: list[Block] = []
    first_batches: list[int] = []
    reset_offsets: list[int] = []


class ArrowDataset(FileDataset[tables.TableWindow]):
    """Arrow IPC (Feather) files, or directories from Hugging Face's `save_to_disk`.

    `Batch.records` is a list with one dict per row. `columns` selects top-level columns.
    """

    has_rank_windows = True

    def __init__(
        self,
        paths: Paths,
        columns: Sequence[str] | None = None,
        *,
        storage_options: Mapping[str, Any] | None = None,
    ) -> None:
        self._columns = tables.check_columns("ArrowDataset", columns)
        format_name = f"arrow(columns={self._columns})"
        super().__init__(paths, storage_options, format_name, match_saved_directory)

    def scan_shard(self, reader: FileReader, rule: BlockRule) -> Shard:
        record_type, payload_bytes = "", 0
        with ScanStream(reader) as stream, tables.report_arrow_errors(reader.path, "Arrow"):
            details = _ShardDetails(stream.read(len(_FILE_MAGIC)) != _FILE_MAGIC, [], [0], [0])
            batches = (_scan_stream if details.is_stream else _scan_file)(reader, stream, details)
            for index, (batch, start, end) in enumerate(batches):
                record_type = record_type or tables.describe_fields(
                    self._select_fields(reader, batch.schema)
                )
                payload_bytes += batch.get_total_buffer_size()
                if (block_bytes := end - (stream.block_start or start)) > tables.MAX_BLOCK_BYTES:
                    raise _create_size_error(reader, start)
                stream.add_records(start, end, len(batch))
                if stream.record_count and block_bytes >= rule.block_bytes:
                    stream.end_block()
                    details.first_batches.append(index + 1)
            if stream.record_count:
                stream.end_block()
                details.first_batches.append(index + 1)
        if details.is_stream:
            _remove_unused_headers(details, stream.blocks)
        blocks, encoded = pack_blocks(stream.blocks), msgspec.msgpack.encode(details)
        return Shard(reader.file, blocks, payload_bytes, record_type, details=encoded)

    def merge_schemas(self, shards: list[Shard]) -> bytes:
        files = {}
        for shard in shards:
            if shard.record_type not in files:
                reader = FileReader(self._files, shard.file, threading.Event())
                schema = _open_ipc(_RecordingStream(reader), _load_details(shard.details)).schema
                files[shard.record_type] = reader.path, self._select_fields(reader, schema)
        return tables.merge_fields(files.values())

    def describe_details(self, shards: list[Shard]) -> str:
        if get_rules_version() == 1:
            return ""
        details = msgspec.msgpack.encode([shard.details for shard in shards])
        return f", headers {xxhash.xxh3_64_hexdigest(details)}"

    def decode_window(self, blocks: Iterator[LoadedBlock], record_count: int) -> tables.TableWindow:
        tables.release_memory(self._files)
        return tables.TableWindow(map(_decode_block, blocks))

    def take_records(self, window: tables.TableWindow, offsets: IntArray) -> Any:
        return window.take_rows(offsets)

    def _select_fields(self, reader: FileReader, schema: Any) -> list[Any]:
        return tables.select_fields(reader.path, schema, self._columns or schema.names)


def _scan_file(
    reader: FileReader, pages: ScanStream, details: _ShardDetails
) -> Iterator[tuple[Any, int, int]]:
    """Yield each record batch with its start and end offset, and fill in the headers."""
    source = _RecordingStream(reader, pages)
    file = _open_ipc(source, details)
    if file.num_record_batches:
        file.get_batch(0)  # The first call also reads all dictionaries.
    header_ranges = set(source.ranges)
    for index in range(file.num_record_batches):
        source.ranges.clear()
        batch = file.get_batch(index)
        header_ranges.difference_update(source.ranges)
        yield batch, min(source.ranges)[0], max(map(sum, source.ranges))
    # The fingerprint covers these, and the version of pyarrow decides how it divides its reads.
    merged: list[list[int]] = []
    for start, size in sorted(header_ranges):
        if merged and start <= merged[-1][1]:
            merged[-1][1] = max(merged[-1][1], start + size)
        else:
            merged.append([start, start + size])
    details.headers = [
        describe_block(start, reader.read_range(start, end - start), 0) for start, end in merged
    ]


def _scan_stream(
    reader: FileReader, pages: ScanStream, details: _ShardDetails
) -> Iterator[tuple[Any, int, int]]:
    """Like _scan_file. A batch's offsets include the dictionaries that directly precede it."""
    import pyarrow

    source = _RecordingStream(reader, pages)
    stream = _open_ipc(source, details)
    start, previous, dictionary_count = source.position, stream.stats, 0
    details.headers.append(_describe_header(pages, 0, start))
    for batch in stream:
        end, stats = source.position, stream.stats
        if count := stats.num_dictionary_batches - previous.num_dictionary_batches:
            dictionary_count = dictionary_count or count
            if (count, stats.num_dictionary_deltas) == (
                dictionary_count,
                previous.num_dictionary_deltas,
            ):
                details.reset_offsets.append(start)
            source.seek(start)
            for _ in range(count):
                pyarrow.ipc.read_message(source)
            details.headers.append(_describe_header(pages, start, source.position))
            source.seek(end)
        yield batch, start, end
        start, previous = end, stats
    if source.position == start or source.position < reader.file.size:
        raise ValueError(f"expected only the end-of-stream marker after byte {start}")


def _find_reset_offset(details: _ShardDetails, offset: int) -> int:
    return details.reset_offsets[bisect_right(details.reset_offsets, offset) - 1]


def _select_headers(details: _ShardDetails, offset: int) -> list[Block]:
    """Return the schema and the dictionaries that precede a stream's block at `offset`."""
    headers, reset_offset = details.headers, _find_reset_offset(details, offset)
    first, stop = (bisect_right(headers, (bound,), 1) for bound in (reset_offset, offset))
    return headers[:1] + headers[first:stop]


def _remove_unused_headers(details: _ShardDetails, blocks: list[Block]) -> None:
    """Otherwise a stream with a dictionary in each batch has an index entry for each batch."""
    last_offsets = {_find_reset_offset(details, offset): offset for offset, _, _, _ in blocks}
    details.headers[1:] = [
        header
        for offset in last_offsets.values()
        for header in _select_headers(details, offset)[1:]
    ]
    details.reset_offsets = sorted({0, *last_offsets})


def _decode_block(block: LoadedBlock) -> Any:
    import pyarrow

    details, schema = _load_details(block.shard.details), tables.load_schema(block.schema)
    headers = _select_headers(details, block.offset) if details.is_stream else details.headers
    parts = {
        header[0]: block.reader.read_block(header)
        for header in headers
        # A file may have dictionaries between the record batches of a block.
        if not block.offset <= header[0] < block.offset + len(block.data)
    }
    # Arrow's pool reuses the pages of earlier windows, which malloc would return to the system.
    parts[block.offset] = pyarrow.allocate_buffer(len(block.data))
    memoryview(parts[block.offset]).cast("B")[:] = block.data
    block.data = b""  # Release it before the table is copied.
    source = _SparseStream(block, parts)
    with tables.report_arrow_errors(block.reader.path, "Arrow", block.offset):
        file = _open_ipc(source, details)
        table = pyarrow.Table.from_batches(
            file.read_next_batch() if details.is_stream else file.get_batch(index)
            for index in range(*details.first_batches[block.index : block.index + 2])
        ).select(schema.names)
        tables.validate_table(table)
        return tables.cast_table(table, schema)


def _open_ipc(source: SeekableStream, details: _ShardDetails) -> Any:
    from pyarrow import ipc

    options = ipc.IpcReadOptions(use_threads=False)
    return (ipc.open_stream if details.is_stream else ipc.open_file)(source, options=options)


@functools.lru_cache(1024)
def _load_details(encoded: bytes) -> _ShardDetails:
    return msgspec.msgpack.decode(encoded, type=_ShardDetails)


def _describe_header(pages: ScanStream, start: int, end: int) -> Block:
    return describe_block(start, pages.read_range(start, end - start), 0)


def _create_size_error(reader: FileReader, offset: int) -> DataError:
    return DataError(
        f"{reader.path!r} has a record batch of more than {tables.MAX_BLOCK_BYTES} bytes at byte "
        f"{offset}; write the file with a smaller max_chunksize"
    )


class _RecordingStream(SeekableStream):
    """Notes the ranges that pyarrow reads, since it has no API for the offsets of messages."""

    def __init__(self, reader: FileReader, pages: ScanStream | None = None) -> None:
        super().__init__(reader.file.size)
        self._reader = reader
        self._read_range = (pages or reader).read_range
        self.ranges: Ranges = []

    def read(self, size: int = -1) -> bytes:
        if min(size, self._reader.file.size) > tables.MAX_BLOCK_BYTES:
            raise _create_size_error(self._reader, self.position)
        data = self._read_range(self.position, size)
        self.ranges.append((self.position, len(data)))
        self.position += len(data)
        return data


class _SparseStream(SeekableStream):
    """A file of which only the verified `parts`, by offset, exist. A read skips a gap."""

    def __init__(self, block: LoadedBlock, parts: dict[int, bytes]) -> None:
        super().__init__(block.shard.file.size)
        self._parts = sorted(parts.items())
        self._ends = [offset + len(data) for offset, data in self._parts]

    def read(self, size: int = -1) -> Any:
        offset, data = self._parts[bisect_right(self._ends, self.position, hi=len(self._ends) - 1)]
        start = max(self.position - offset, 0)
        self.position = offset + start + size
        return memoryview(data)[start : start + size]
