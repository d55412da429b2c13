"""Reads the records of windows, with one memory limit for all datasets of a rank."""

import logging
import threading
from dataclasses import dataclass
from typing import Any

import numpy as np

from stepmark.data.global_batches.windows import Window
from stepmark.data.layout import (
    MIN_WINDOW_BLOCKS,
    IntArray,
    Segment,
    WindowLoader,
    concatenate_ranges,
    group_offsets,
)
from stepmark.data.order.streams import Chunk, EpochSource, SegmentReader
from stepmark.data.skipping import read_valid_records
from stepmark.errors import DataError

_BUFFER_DIVISOR = 4
"""The records of the windows that do not fit may take this fraction of the limit in addition."""

logger = logging.getLogger(__name__)


@dataclass
class WindowMemory:
    """The blocks that a rank holds. It may always hold as many as a loader with batch_size."""

    max_bytes: int
    used_bytes: int = 0
    block_count: int = 0
    has_warned: bool = False

    def reserve_blocks(self, block_count: int, block_bytes: int) -> bool:
        is_too_large = self.used_bytes + block_count * block_bytes > self.max_bytes
        if is_too_large and self.block_count + block_count > MIN_WINDOW_BLOCKS:
            if not self.has_warned:
                logger.warning(
                    "the loader's blocks do not fit in max_window_bytes=%d, so it reads some of "
                    "them several times. Raise max_window_bytes if the steps wait for input.",
                    self.max_bytes,
                )
            self.has_warned = True
            return False
        self.used_bytes += block_count * block_bytes
        self.block_count += block_count
        return True

    def release_blocks(self, block_count: int, block_bytes: int) -> None:
        self.used_bytes -= block_count * block_bytes
        self.block_count -= block_count


def select_records(ids: IntArray, records: Any, entries: IntArray) -> tuple[IntArray, Any]:
    """Index `ids`, and the list or array with a record for each of them that is not negative."""
    rows = entries
    if len(records) < len(ids):
        rows = ((ids >= 0).cumsum() - 1)[entries[ids[entries] >= 0]]
    if isinstance(records, list):
        return ids[entries], list(map(records.__getitem__, rows.tolist()))
    return ids[entries], records.take(rows, axis=0)


class FileWindowReader:
    """Holds the window's blocks if they fit. Otherwise it holds the next records of each stream."""

    def __init__(
        self, source: EpochSource, window: Window, loader: WindowLoader, memory: WindowMemory
    ) -> None:
        self._source = source
        self._window = window
        self._loader = loader
        self._memory = memory
        self._blocks: Any = None
        settings = source.settings
        buffer_bytes = settings.share * memory.max_bytes / _BUFFER_DIVISOR / len(settings.streams)
        self._buffer_records = int(buffer_bytes / source.layout.record_bytes)
        self._next_indexes = window.first_unread.copy()
        self._buffer: tuple[IntArray, IntArray, Any] | None = None
        """Ascending indexes, their ids and their records."""

    def read_chunk(self, indexes: IntArray) -> Chunk:
        window, block_bytes = self._window, self._source.layout.block_bytes
        if self._blocks is None and self._memory.reserve_blocks(len(window.blocks), block_bytes):
            self._buffer = None
            try:
                self._blocks = self._loader.load_window(window.blocks)
            except BaseException:
                self._memory.release_blocks(len(window.blocks), block_bytes)
                raise
        if self._blocks is None:
            ids, records = self._read_buffered(indexes)
        else:
            offsets = window.offsets[indexes]
            ids, records = self._take_records(self._blocks, offsets, window.compute_ids(offsets))
        return ids, [window.epoch] * len(ids), records

    def release(self) -> None:
        if self._blocks is not None:
            self._memory.release_blocks(len(self._window.blocks), self._source.layout.block_bytes)
        self._blocks = self._buffer = None

    def _take_records(self, blocks: Any, offsets: IntArray, ids: IntArray) -> tuple[IntArray, Any]:
        if not self._source.settings.skip_malformed:
            return ids, self._loader.take_records(blocks, offsets, ids)

        def read_records(ids: IntArray, segments: list[Segment]) -> Any:
            return self._loader.take_records(blocks, segments[0].offsets, ids)

        segment = Segment(self._window.blocks, offsets, ids)
        return read_valid_records(read_records, [segment], self._window.epoch, True)

    def _read_buffered(self, indexes: IntArray) -> tuple[IntArray, Any]:
        starts = self._window.starts
        np.maximum.at(self._next_indexes, starts[1:].searchsorted(indexes, "right"), indexes + 1)
        while (entries := self._find_buffered(indexes)) is None:
            self._buffer = None
            sizes = np.minimum(starts[1:] - self._next_indexes, self._buffer_records)
            try:
                self._fill_buffer(
                    np.union1d(indexes, concatenate_ranges(self._next_indexes, sizes))
                )
            except DataError:  # A malformed record is reported in its own batch.
                if not sizes.any():
                    raise
                self._buffer_records //= 2
        assert self._buffer is not None
        return select_records(self._buffer[1], self._buffer[2], entries)

    def _find_buffered(self, indexes: IntArray) -> IntArray | None:
        if self._buffer is None:
            return None
        entries = self._buffer[0].searchsorted(indexes)
        return entries if (self._buffer[0].take(entries, mode="clip") == indexes).all() else None

    def _fill_buffer(self, indexes: IntArray) -> None:
        window, parts = self._window, []
        groups, inverse = group_offsets(window.block_offsets, window.offsets[indexes])
        for block, offsets in groups:
            ids = window.compute_ids(offsets + window.block_offsets[block])
            blocks = self._loader.load_window(window.blocks[block : block + 1])
            parts.append(self._take_records(blocks, offsets, ids))
            del blocks
        ids = np.concatenate([ids for ids, _ in parts])
        records = self._loader.join_records([records for _, records in parts])
        self._buffer = indexes, *select_records(ids, records, inverse)


class FileReader:
    """A file dataset. Each lane has its own loader, which may be in the middle of a file."""

    def __init__(
        self, source: EpochSource, memory: WindowMemory, cancelled: threading.Event
    ) -> None:
        self._source = source
        self._memory = memory
        self._cancelled = cancelled
        self._loaders: dict[int, WindowLoader] = {}
        self._windows: dict[Window, FileWindowReader] = {}
        self.join_records = self._obtain_loader(0).join_records
        self.empty_records = self.join_records([])

    def read_chunk(self, lane: int, window: Window, indexes: IntArray) -> Chunk:
        if (reader := self._windows.get(window)) is None:
            reader = FileWindowReader(self._source, window, self._obtain_loader(lane), self._memory)
            self._windows[window] = reader
        return reader.read_chunk(indexes)

    def release_window(self, window: Window) -> None:
        if reader := self._windows.pop(window, None):
            reader.release()

    def _obtain_loader(self, lane: int) -> WindowLoader:
        if lane not in self._loaders:
            assert self._source.layout.create_loader is not None
            self._loaders[lane] = self._source.layout.create_loader(self._cancelled)
        return self._loaders[lane]


class UserReader:
    """A user's dataset, which gets one call for a batch's records of one epoch."""

    def __init__(self, source: EpochSource, cancelled: threading.Event) -> None:
        self._reader = SegmentReader(source, cancelled)
        self._skip_malformed = source.settings.skip_malformed

    def read_chunk(self, window: Window | None, ids: IntArray) -> Chunk:
        """`window` is the first one that the ids are from, or None if there are no ids."""
        segments, epoch = ([Segment(window.blocks, ids, ids)], window.epoch) if window else ([], 0)
        ids, records = self._reader.read_segments(segments, epoch, self._skip_malformed)
        return ids, [epoch] * len(ids), records
