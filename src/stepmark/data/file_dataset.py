"""The base class of datasets that are stored in shard files."""

import threading
from abc import ABC, abstractmethod
from collections.abc import Iterator, Mapping
from concurrent.futures import CancelledError
from dataclasses import dataclass
from typing import Any, Generic, TypeVar

import xxhash

from stepmark.data.file_systems import create_shard_files
from stepmark.data.index import Block, Shard, ShardIndex
from stepmark.data.indexing import Indexer
from stepmark.data.layout import IntArray, Layout, Segment
from stepmark.data.shard_files import Paths, Ranges, ShardFile, ShardFiles
from stepmark.data.source import InputContext
from stepmark.errors import DataError

WindowT = TypeVar("WindowT")

SCAN_CHUNK_BYTES = 4 * 2**20
_READ_AHEAD_BYTES = 2**20
_MAX_READ_AHEAD_RECORDS = 1024


@dataclass(frozen=True)
class FileReader:
    """Range reads of one shard file."""

    files: ShardFiles
    file: ShardFile
    cancelled: threading.Event

    @property
    def path(self) -> str:
        return self.files.get_path(self.file.name)

    def read_range(self, offset: int, length: int) -> bytes:
        """Return `length` bytes, or fewer at the end of the file."""
        return self.read_ranges([(offset, min(length, self.file.size - offset))])

    def read_ranges(self, ranges: Ranges) -> bytes:
        if self.cancelled.is_set():
            raise CancelledError
        return self.files.read_ranges(self.file, ranges, self.cancelled) if ranges else b""

    def read_block(self, block: Block, ranges: Ranges | None = None) -> bytes:
        """Return the bytes of `block`, which may consist of `ranges`, if its digest matches."""
        offset, length, _, digest = block
        data = self.read_ranges(ranges or [(offset, length)])
        if xxhash.xxh3_64_intdigest(data) != digest:
            raise DataError(
                f"{self.path!r} changed after it was indexed: bytes {offset} to {offset + length} "
                "do not match their digest. Restore the file to continue this job."
            )
        return data


@dataclass(frozen=True)
class LoadedBlock:
    """A block's verified bytes and their origin."""

    reader: FileReader
    schema: bytes
    shard: Shard
    index: int
    offset: int
    record_count: int
    data: bytes


class FileDataset(ABC, Generic[WindowT]):
    """Indexes and verifies shard files. A subclass defines the file format.

    `format_name` includes every option that affects the records; it enters the fingerprint.
    """

    def __init__(
        self,
        paths: Paths,
        storage_options: Mapping[str, Any] | None,
        format_name: str,
        directory_pattern: str = "",
    ) -> None:
        self._files = create_shard_files(paths, storage_options, directory_pattern)
        self._format_name = format_name

    def open(self, context: InputContext) -> Layout:
        """Obtain the shard index. This is a collective."""
        scan_cancelled = threading.Event()

        def scan_file(file: ShardFile, block_bytes: int) -> Shard:
            return self.scan_shard(FileReader(self._files, file, scan_cancelled), block_bytes)

        indexer = Indexer(context, self._files, self._format_name, scan_file, self.merge_schemas)
        try:
            index = indexer.obtain_index()
        finally:
            scan_cancelled.set()
        payload_bytes = sum(shard.payload_bytes for shard in index.data.shards)
        read_ahead_records = (
            _READ_AHEAD_BYTES * int(index.block_starts[-1]) // max(payload_bytes, 1)
        )
        return Layout(
            fingerprint=(
                f"{self._format_name}: {index.block_starts[-1]} records in "
                f"{len(index.data.shards)} shards, digest {index.content_digest}"
            ),
            block_starts=index.block_starts,
            block_bytes=index.payload_bytes_per_block,
            create_reader=lambda cancelled: _WindowReader(self, self._files, index, cancelled),
            read_ahead_records=min(read_ahead_records, _MAX_READ_AHEAD_RECORDS),
        )

    @abstractmethod
    def scan_shard(self, reader: FileReader, block_bytes: int) -> Shard:
        """Divide a file into blocks of about `block_bytes` bytes."""

    def merge_schemas(self, shards: list[Shard]) -> bytes:
        """Check that the non-empty `shards` are compatible, and return LoadedBlock.schema."""
        for shard in shards:
            if shard.record_type != shards[0].record_type:
                raise DataError(
                    f"{self._files.get_path(shard.file.name)!r} has record type "
                    f"{shard.record_type}, but {self._files.get_path(shards[0].file.name)!r} "
                    f"has {shards[0].record_type}"
                )
        return b""

    def get_block_ranges(self, shard: Shard, index: int) -> Ranges | None:
        """Return the byte ranges of a block that is not contiguous."""
        return None

    @abstractmethod
    def decode_window(self, blocks: Iterator[LoadedBlock], record_count: int) -> WindowT:
        """Prepare `blocks`, which hold `record_count` records, for random access."""

    @abstractmethod
    def take_records(self, window: WindowT, offsets: IntArray) -> Any:
        """Return the window's records at `offsets`, sharing no memory with the window."""

    def join_records(self, parts: list[Any], record_type: str) -> Any:
        """Concatenate any number of take_records results."""
        return [record for part in parts for record in part]


class _WindowReader(Generic[WindowT]):
    """A RecordReader that keeps one decoded window in memory."""

    def __init__(
        self,
        dataset: FileDataset[WindowT],
        files: ShardFiles,
        index: ShardIndex,
        cancelled: threading.Event,
    ) -> None:
        self._dataset = dataset
        self._files = files
        self._index = index
        self._cancelled = cancelled
        self._current: tuple[IntArray, WindowT] | None = None
        self._verified_footers: set[ShardFile] = set()

    def __call__(self, ids: IntArray, segments: list[Segment]) -> Any:
        parts = [
            self._dataset.take_records(self._load_window(segment.blocks), segment.offsets)
            for segment in segments
        ]
        if len(parts) == 1:
            return parts[0]
        return self._dataset.join_records(parts, self._index.record_type)

    def _load_window(self, blocks: IntArray) -> WindowT:
        if self._current is None or self._current[0] is not blocks:
            self._current = None  # Free the old window before reading the new one.
            starts = self._index.block_starts
            record_count = int((starts[blocks + 1] - starts[blocks]).sum())
            loaded_blocks = self._files.map_calls(
                self._load_block, self._index.locate_blocks(blocks)
            )
            self._current = blocks, self._dataset.decode_window(loaded_blocks, record_count)
        return self._current[1]

    def _load_block(self, location: tuple[Shard, int]) -> LoadedBlock:
        shard, index = location
        offset, _, record_count, _ = block = shard.blocks[index].item()
        reader = FileReader(self._files, shard.file, self._cancelled)
        if shard.footer and shard.file not in self._verified_footers:
            reader.read_block(shard.footer)
            self._verified_footers.add(shard.file)
        data = reader.read_block(block, self._dataset.get_block_ranges(shard, index))
        return LoadedBlock(
            reader, self._index.data.schema, shard, index, offset, record_count, data
        )
