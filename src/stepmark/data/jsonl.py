"""JSON Lines shards."""

import json
import re
from collections.abc import Iterator, Mapping
from dataclasses import dataclass
from typing import IO, Any

import msgspec
import numpy as np

from stepmark.data.compression import is_compressed, open_stream
from stepmark.data.file_dataset import FileDataset
from stepmark.data.file_reader import SCAN_CHUNK_BYTES, FileReader, LoadedBlock
from stepmark.data.index import Shard, describe_block, pack_blocks
from stepmark.data.layout import IntArray, compute_starts
from stepmark.data.shard_files import Paths
from stepmark.errors import DataError

MAX_LINE_BYTES = 256 * 2**20

# Concatenated files have byte order marks after the first line too.
_PADDING = re.compile(rb"(?:[ \t\r]|\xef\xbb\xbf)++")
_MAY_START_PADDING = np.isin(np.arange(256), list(b" \t\r\n\xef"))
_decode_strict_json = msgspec.json.Decoder().decode


@dataclass(frozen=True)
class _Window:
    """Blocks, and one row (index in `blocks`, start, end) for each of their records."""

    blocks: list[LoadedBlock]
    lines: IntArray


class JsonlDataset(FileDataset[_Window]):
    """UTF-8 files with one JSON value per line. `Batch.records` is a list of parsed values.

    `paths` is a path, glob pattern or fsspec URL, or a list of them. Files whose names end with
    .gz or .zst are decompressed.
    """

    def __init__(self, paths: Paths, *, storage_options: Mapping[str, Any] | None = None) -> None:
        super().__init__(paths, storage_options, "jsonl")

    def scan_shard(self, reader: FileReader, block_bytes: int) -> Shard:
        with open_stream(reader) as stream:
            return self._scan_stream(reader, stream, block_bytes)

    def _scan_stream(self, reader: FileReader, stream: IO[bytes], block_bytes: int) -> Shard:
        # Boundaries depend on record lengths alone, so line endings and blank lines do not affect
        # the shuffled order.
        blocks = []
        payload_bytes = 0
        offset = 0
        chunk_bytes = max(SCAN_CHUNK_BYTES, 4 * block_bytes)
        data, is_last_chunk = b"", False
        while not is_last_chunk:
            data += stream.read(chunk_bytes - len(data))
            is_last_chunk = len(data) < chunk_bytes
            complete_bytes = len(data) if is_last_chunk else data.rfind(b"\n") + 1
            if len(data) - complete_bytes > MAX_LINE_BYTES:
                position = _describe_position(reader, offset + complete_bytes)
                raise DataError(f"{position}: the line is longer than {MAX_LINE_BYTES} bytes")
            starts, ends = _find_records(data, complete_bytes)
            payload_starts = compute_starts(ends - starts)
            first = 0
            while first < len(starts):
                stop = int(payload_starts.searchsorted(payload_starts[first] + block_bytes))
                if stop > len(starts) and not is_last_chunk:
                    break
                stop = min(stop, len(starts))
                block_data = memoryview(data)[starts[first] : ends[stop - 1]]
                blocks.append(describe_block(offset + int(starts[first]), block_data, stop - first))
                first = stop
            payload_bytes += int(payload_starts[first])
            consumed_bytes = int(starts[first]) if first < len(starts) else complete_bytes
            if consumed_bytes == 0:
                chunk_bytes *= 2
            offset += consumed_bytes
            data = data[consumed_bytes:]
        return Shard(
            reader.file, pack_blocks(blocks), payload_bytes, is_compressed=is_compressed(reader)
        )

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
                records.append(_decode_python_json(line, block.reader, block.offset + start))
        return records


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


def _decode_python_json(line: bytes, reader: FileReader, offset: int) -> Any:
    """Parse what json.dumps writes beyond strict JSON: NaN, Infinity and lone surrogates."""
    try:
        return json.loads(line.decode())
    except (ValueError, RecursionError) as error:
        reason = (
            f"{error.msg} at column {error.colno}"
            if isinstance(error, json.JSONDecodeError)
            else error
        )
        raise DataError(
            f"{_describe_position(reader, offset)}: expected one JSON value per line in "
            f"uncompressed UTF-8, or in a file named *.gz or *.zst: {reason}. "
            f"The line starts with {line[:60]!r}"
        ) from error


def _describe_position(reader: FileReader, offset: int) -> str:
    with open_stream(reader) as stream:
        line_number = 1 + sum(
            stream.read(min(SCAN_CHUNK_BYTES, offset - start)).count(b"\n")
            for start in range(0, offset, SCAN_CHUNK_BYTES)
        )
    return f"{reader.path!r}, line {line_number} (byte {offset})"
