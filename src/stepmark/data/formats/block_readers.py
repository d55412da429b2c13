"""Readers that load a file dataset's blocks and return its records."""

import ctypes
import os
import threading
import weakref
from collections import Counter, OrderedDict, deque
from collections.abc import Iterator
from itertools import islice
from typing import IO, TYPE_CHECKING, Any

import numpy as np
from numpy.typing import ArrayLike

from stepmark.data.arguments import check_integer
from stepmark.data.files.compression import create_stream, report_stream_errors
from stepmark.data.files.file_reader import FileReader, LoadedBlock
from stepmark.data.files.shard_files import ShardFile, ShardFiles
from stepmark.data.index.shard_index import Block, Shard, ShardIndex
from stepmark.data.layout import DatasetLayout, IntArray, Segment, group_offsets
from stepmark.data.skipping import create_malformed_error
from stepmark.errors import UsageError

if TYPE_CHECKING:
    from stepmark.data.formats.file_dataset import FileDataset

CACHE_BYTES = 256 * 2**20
_CACHED_STREAM_COUNT = 4
_SKIP_BYTES = 256 * 1024

_random_access_readers: "weakref.WeakSet[RandomAccessReader]" = weakref.WeakSet()


def _reset_readers() -> None:
    for reader in _random_access_readers:
        reader.reset_after_fork()


os.register_at_fork(after_in_child=_reset_readers)


def _trim_heap() -> None:
    """glibc keeps the pages of the many small buffers in which earlier responses arrived."""
    if malloc_trim := getattr(ctypes.CDLL(None), "malloc_trim", None):
        malloc_trim(0)


class WindowReader:
    """A RecordReader that keeps one decoded window in memory."""

    def __init__(
        self,
        dataset: "FileDataset[Any]",
        files: ShardFiles,
        index: ShardIndex,
        cancelled: threading.Event,
        stream_count: int = 1,
    ) -> None:
        self._dataset = dataset
        self._files = files
        self._index = index
        self._cancelled = cancelled
        self._current: tuple[IntArray, Any] | None = None
        self._stream_count = stream_count
        self._streams: dict[ShardFile, IO[bytes]] = {}
        self._verified_footers: set[ShardFile] = set()

    def __call__(self, ids: IntArray, segments: list[Segment]) -> Any:
        parts = [
            self.take_records(self._obtain_window(segment.blocks), segment.offsets, segment.ids)
            for segment in segments
        ]
        return self.join_records(parts)

    def join_records(self, parts: list[Any]) -> Any:
        if len(parts) == 1:
            return parts[0]
        return self._dataset.join_records(parts, self._index.record_type)

    def take_records(self, window: Any, offsets: IntArray, ids: IntArray) -> Any:
        try:
            return self._dataset.take_records(window, offsets)
        except UnicodeDecodeError as error:
            if len(ids) > 1:  # One of the halves raises the error for its first malformed row.
                for half in np.array_split(np.arange(len(ids)), 2):
                    self.take_records(window, offsets[half], ids[half])
                raise
            shard_starts = self._index.block_starts[self._index.first_blocks]
            shard_index = int(shard_starts.searchsorted(ids[0], side="right")) - 1
            path = self._files.get_path(self._index.data.shards[shard_index].file.name)
            raise create_malformed_error(
                f"{path!r}, row index {ids[0] - shard_starts[shard_index]}: a string has invalid "
                f"UTF-8: {error}"
            ) from None

    def load_blocks(self, blocks: IntArray) -> Iterator[LoadedBlock]:
        if self._files.is_remote:
            _trim_heap()
        locations = self._index.locate_blocks(blocks)
        if self._index.is_compressed:
            return map(self._load_block, locations)
        return self._files.map_calls(self._load_block, locations)

    def load_window(self, blocks: IntArray) -> Any:
        starts = self._index.block_starts
        record_count = int((starts[blocks + 1] - starts[blocks]).sum())
        return self._dataset.decode_window(self.load_blocks(blocks), record_count)

    def _obtain_window(self, blocks: IntArray) -> Any:
        if self._current is None or self._current[0] is not blocks:
            self._current = None  # Free the old window before reading the new one.
            self._current = blocks, self.load_window(blocks)
        return self._current[1]

    def _load_block(self, location: tuple[Shard, int]) -> LoadedBlock:
        shard, index = location
        offset, _, record_count, _ = block = shard.get_block(index)
        reader = FileReader(self._files, shard.file, self._cancelled)
        if shard.footer and not shard.footer_slices and shard.file not in self._verified_footers:
            reader.read_block(shard.footer)
            self._verified_footers.add(shard.file)
        ranges, details = self._dataset.locate_block(reader, shard, index)
        if shard.is_compressed:
            data = reader.verify_block(block, self._decompress_block(reader, block))
        else:
            data = reader.read_block(block, ranges)
        schema = self._index.data.schema
        return LoadedBlock(reader, schema, shard, index, offset, record_count, data, details)

    def _decompress_block(self, reader: FileReader, block: Block) -> bytes:
        """Continue the file's previous stream if that is possible."""
        offset, length, _, _ = block
        stream = self._streams.pop(reader.file, None)  # A stream that has failed is not reused.
        if len(self._streams) == self._stream_count:
            del self._streams[next(iter(self._streams))]
        with report_stream_errors(f"{reader.path!r} changed after it was indexed"):
            if stream is None or stream.tell() > offset:
                stream = create_stream(reader)
            while stream.read(min(offset - stream.tell(), _SKIP_BYTES)):
                pass
            data = stream.read(length)
        self._streams[reader.file] = stream
        return data


class RandomAccessReader:
    """Reads any ids, from any thread, through a cache of the most recently used blocks."""

    def __init__(
        self,
        dataset: "FileDataset[Any]",
        files: ShardFiles,
        index: ShardIndex,
        layout: DatasetLayout,
    ) -> None:
        self.index = index
        self._dataset = dataset
        self._reader = WindowReader(dataset, files, index, threading.Event(), _CACHED_STREAM_COUNT)
        self._window_blocks = layout.choose_window_blocks()
        self._capacity = max(2 * self._window_blocks, CACHE_BYTES // max(layout.block_bytes, 1))
        self._cache: OrderedDict[int, Any] = OrderedDict()
        self._can_cache_all = layout.block_count <= self._capacity
        self._read_counts: Counter[int] = Counter()
        self._finished_blocks: deque[int] = deque(maxlen=2 * self._window_blocks)
        # A cache for under 1% of the blocks serves only windows, and half of it is enough for them.
        is_large = layout.block_count > 100 * self._capacity
        self._min_capacity = self._capacity // 2 if is_large else self._capacity
        self._pinned_blocks: set[int] = set()
        self._pinnable_records = 0
        self._block_records = int(np.diff(layout.block_starts).max(initial=1))
        self._lock = threading.Lock()
        _random_access_readers.add(self)

    def reset_after_fork(self) -> None:
        """The thread that holds the lock, and may be changing the cache, is not in this process."""
        if self._lock.locked():
            self._cache.clear()
            self._read_counts.clear()
        self._lock = threading.Lock()

    def start_window(self, block_count: int) -> None:
        """Keep the blocks that a wrapper reads for its next window, until the next call.

        Each block of the wrapper overlaps two full ones, and any number of short ones between them.
        """
        with self._lock:
            if not self._can_cache_all:
                self._capacity = self._min_capacity = max(self._min_capacity, 2 * block_count)
                self._pinned_blocks.clear()
                self._pinnable_records = 3 * block_count * self._block_records

    def read_records(self, ids: ArrayLike) -> Any:
        array, starts = np.asarray(ids), self.index.block_starts
        if array.ndim != 1:
            raise UsageError(f"ids must be a sequence of integers, got shape {array.shape}")
        for value in (array.min(), array.max()) if len(array) else ():
            check_integer("a record id", value, 0, int(starts[-1]) - 1)
        groups, inverse = group_offsets(starts, array.astype(np.int64))
        with self._lock:
            # The cached blocks go first, so that a miss cannot evict one of them.
            parts = {
                block: self._take_records(block, offsets)
                for block, offsets in sorted(groups, key=lambda group: group[0] not in self._cache)
            }
        records = self._dataset.join_records(
            [parts[block] for block, _ in groups], self.index.record_type
        )
        if isinstance(records, list):
            return list(map(records.__getitem__, inverse.tolist()))
        return records[inverse]

    def _take_records(self, block: int, offsets: IntArray) -> Any:
        start, end = self.index.block_starts[block : block + 2].tolist()
        records = self._reader.take_records(self._load_block(block), offsets, start + offsets)
        self._read_counts[block] += len(offsets)
        if block not in self._pinned_blocks and end - start <= self._pinnable_records:
            self._pinned_blocks.add(block)
            self._pinnable_records -= end - start
        # An epoch reads each record once, so this block is less useful than the least recent one.
        if self._read_counts[block] >= end - start and not self._can_cache_all:
            del self._cache[block], self._read_counts[block]
            self._finished_blocks.append(block)
        return records

    def _load_block(self, block: int) -> Any:
        if block not in self._cache:
            first = block
            if self.index.is_compressed:  # Keep the preceding blocks, which are decompressed too.
                [(_, index_in_shard)] = self.index.locate_blocks(np.array([block]))
                limit = block - min(index_in_shard, self._window_blocks - 1)
                limit = max([limit, *(key + 1 for key in self._finished_blocks if key < block)])
                while first > limit and first - 1 not in self._cache:
                    first -= 1
            self._evict_blocks(len(self._cache) + block + 1 - first - self._capacity)
            loaded_blocks = self._reader.load_blocks(np.arange(first, block + 1))
            for key, loaded in enumerate(loaded_blocks, first):
                self._cache[key] = self._dataset.decode_window(iter([loaded]), loaded.record_count)
        self._cache.move_to_end(block)
        return self._cache[block]

    def _evict_blocks(self, count: int) -> None:
        unpinned = (block for block in self._cache if block not in self._pinned_blocks)
        for block in list(islice(unpinned, max(count, 0))):
            del self._cache[block], self._read_counts[block]
