"""JSON Lines shards."""

import json
import re
from collections.abc import Iterator, Mapping
from typing import Any

import msgspec
import numpy as np

from stepmark.data.files.compression import open_stream
from stepmark.data.files.file_reader import SCAN_CHUNK_BYTES, FileReader, LoadedBlock
from stepmark.data.files.scan_stream import ScanStream, open_scan_stream
from stepmark.data.files.shard_files import Paths
from stepmark.data.formats.file_dataset import FileDataset
from stepmark.data.index.shard_index import BlockRule, Shard, pack_blocks
from stepmark.data.layout import IntArray
from stepmark.data.skipping import create_malformed_error
from stepmark.errors import DataError

MAX_LINE_BYTES = 256 * 2**20
_LINE_CHUNK_BYTES = 2**20

# Concatenated files have byte order marks after the first line too.
_PADDING = re.compile(rb"(?:[ \t\r]|\xef\xbb\xbf)++")
_MAY_START_PADDING = np.isin(np.arange(256), list(b" \t\r\n\xef"))
_decode_strict_json = msgspec.json.Decoder().decode


class _Window(msgspec.Struct, frozen=True):
    """Blocks, and one row (index in `blocks`, start, end) for each of their records."""

    blocks: list[LoadedBlock]
    lines: IntArray


class JsonlDataset(FileDataset[_Window]):
    """UTF-8 files with one JSON value per line. `Batch.records` is a list of parsed values.

    `paths` is a path, glob pattern or fsspec URL, or a list of them. Files may be compressed with
    gzip or zstd.
    """

    supports_compression = True

    def __init__(self, paths: Paths, *, storage_options: Mapping[str, Any] | None = None) -> None:
        super().__init__(paths, storage_options, "jsonl")

    def scan_shard(self, reader: FileReader, rule: BlockRule) -> Shard:
        # Boundaries depend on record lengths alone, so line endings and blank lines do not affect
        # the shuffled order.
        payload_bytes, block_end = 0, rule.block_bytes
        with open_scan_stream(reader) as stream:
            for starts, ends in _scan_lines(reader, stream):
                payload_ends = payload_bytes + np.cumsum(ends - starts)
                first = 0
                while first < len(starts):
                    last = min(int(payload_ends.searchsorted(block_end)), len(starts) - 1)
                    stream.add_records(int(starts[first]), int(ends[last]), last + 1 - first)
                    payload_bytes, first = int(payload_ends[last]), last + 1
                    if payload_bytes >= block_end:
                        stream.end_block()
                        block_end = payload_bytes + rule.block_bytes
            stream.end_block()
        blocks = pack_blocks(stream.blocks)
        return Shard(reader.file, blocks, payload_bytes, is_compressed=stream.is_compressed)

    def decode_window(self, blocks: Iterator[LoadedBlock], record_count: int) -> _Window:
        window = _Window([], np.empty((record_count, 3), np.int64))
        first = 0
        for index, block in enumerate(blocks):
            rows = window.lines[first : first + block.record_count]
            rows[:, 0] = index
            rows[:, 1], rows[:, 2] = _find_records(block.data, len(block.data))
            window.blocks.append(block)
            first += block.record_count
        return window

    def take_records(self, window: _Window, offsets: IntArray) -> list[Any]:
        indexes, starts, ends = window.lines[offsets].T.tolist()
        blocks = window.blocks
        # Copying all lines before parsing any lets their cache misses overlap.
        lines = [
            blocks[index].data[start:end]
            for index, start, end in zip(indexes, starts, ends, strict=True)
        ]
        records: list[Any] = []
        for line in lines:
            try:
                records.append(_decode_strict_json(line))
            except (ValueError, RecursionError):
                block, start = blocks[indexes[len(records)]], starts[len(records)]
                records.append(_decode_python_json(line, block, start))
        return records


def _scan_lines(reader: FileReader, stream: ScanStream) -> Iterator[tuple[IntArray, IntArray]]:
    """Yield the start and end offsets of the records, one chunk at a time."""
    offset, chunk_bytes = 0, _LINE_CHUNK_BYTES
    while data := stream.read(chunk_bytes):
        complete_bytes = len(data) if len(data) < chunk_bytes else data.rfind(b"\n") + 1
        if len(data) - complete_bytes > MAX_LINE_BYTES:
            position = _describe_position(reader, offset + complete_bytes)
            raise DataError(f"{position}: the line is longer than {MAX_LINE_BYTES} bytes")
        starts, ends = _find_records(data, complete_bytes)
        yield offset + starts, offset + ends
        offset = stream.seek(offset + complete_bytes)
        chunk_bytes = _LINE_CHUNK_BYTES if complete_bytes else 2 * chunk_bytes


def _find_records(data: bytes, length: int) -> tuple[IntArray, IntArray]:
    """Return the bounds of the non-blank lines in data[:length], without BOM or line ending."""
    if length == 0:
        return np.empty(0, np.int64), np.empty(0, np.int64)
    values = np.frombuffer(data, np.uint8, length)
    newlines = (values[:-1] == ord("\n")).nonzero()[0]
    starts = np.concatenate([[0], newlines + 1])
    ends = np.concatenate([newlines, [length - (data[length - 1] == ord("\n"))]])
    ends -= values[ends - 1] == ord("\r")
    padded_lines = _MAY_START_PADDING[values[starts]].nonzero()[0].tolist()
    if not padded_lines:
        return starts, ends
    for index in padded_lines:
        if padding := _PADDING.match(data, starts[index], ends[index]):
            starts[index] = padding.end()
    is_record = starts < ends
    return starts[is_record], ends[is_record]


def _decode_python_json(line: bytes, block: LoadedBlock, start: int) -> Any:
    """Parse what json.dumps writes beyond strict JSON: NaN, Infinity and lone surrogates."""
    try:
        return json.loads(line.decode())
    except (ValueError, RecursionError) as error:
        reason = (
            f"{error.msg} at column {error.colno}"
            if isinstance(error, json.JSONDecodeError)
            else error
        )
        # The recursion limit may differ between processes, so such a record is never skipped.
        raise (DataError if isinstance(error, RecursionError) else create_malformed_error)(
            f"{_describe_record(block, start)}: expected one JSON value per line in "
            f"UTF-8: {reason}. The line starts with {line[:60]!r}"
        ) from error


def _describe_record(block: LoadedBlock, start: int) -> str:
    """Counting all lines would read the file from its start for each malformed record."""
    offset = block.offset + start
    if offset <= _LINE_CHUNK_BYTES:
        return _describe_position(block.reader, offset)
    earlier_count = int(block.shard.blocks["record_count"][: block.index].sum())
    number = earlier_count + len(_find_records(block.data, start)[0]) + 1
    return f"{block.reader.path!r}, non-blank line {number} (byte {offset})"


def _describe_position(reader: FileReader, offset: int) -> str:
    with open_stream(reader) as stream:
        line_number = 1 + sum(
            stream.read(min(SCAN_CHUNK_BYTES, offset - start)).count(b"\n")
            for start in range(0, offset, SCAN_CHUNK_BYTES)
        )
    return f"{reader.path!r}, line {line_number} (byte {offset})"
