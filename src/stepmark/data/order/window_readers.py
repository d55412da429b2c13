"""Reads the records of windows, with one memory limit for all datasets of a rank."""

import threading
from typing import Any

import numpy as np

from stepmark.data.layout import (
    IntArray,
    Segment,
    WindowLoader,
    concatenate_ranges,
    group_offsets,
)
from stepmark.data.order.record_order import EpochOrder
from stepmark.data.order.streams import NO_IDS, Chunk, EpochSource, SegmentReader
from stepmark.data.order.window import RankWindow, Window
from stepmark.data.skipping import read_valid_records
from stepmark.errors import DataError

_BUFFER_DIVISOR = 4
"""The records of the windows that do not fit may take this fraction of the limit in addition."""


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

    def __init__(self, source: EpochSource, window: Window, loader: WindowLoader) -> None:
        self._source = source
        self._window = window
        self._loader = loader
        self._memory = memory = source.settings.memory
        self._blocks: Any = None
        settings = source.settings
        buffer_bytes = settings.share * memory.max_bytes / _BUFFER_DIVISOR / len(settings.streams)
        self._buffer_records = int(buffer_bytes / source.layout.record_bytes)
        self._next_indexes = window.first_unread.copy()
        self._buffer: tuple[IntArray, IntArray, Any] | None = None
        """Ascending indexes, their ids and their records."""

    def __del__(self) -> None:
        self._memory.release_blocks(id(self))

    def read_chunk(self, indexes: IntArray) -> Chunk:
        window, block_bytes = self._window, self._source.layout.block_bytes
        if self._blocks is None and self._memory.reserve_blocks(
            id(self), len(window.blocks), block_bytes
        ):
            self._buffer = None
            self._blocks = self._loader.load_window(window.blocks)
        if self._blocks is None:
            ids, records = self._read_buffered(indexes)
        else:
            offsets = window.offsets[indexes]
            ids, records = self._take_records(self._blocks, offsets, window.compute_ids(offsets))
        return ids, [window.epoch] * len(ids), records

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

    def __init__(self, source: EpochSource, cancelled: threading.Event) -> None:
        self._source = source
        self._cancelled = cancelled
        self._loaders: dict[int, WindowLoader] = {}
        self._windows: dict[Window, FileWindowReader] = {}
        self.join_records = self._obtain_loader(0).join_records
        self.empty_records = self.join_records([])

    def read_chunk(self, lane: int, window: Window, indexes: IntArray) -> Chunk:
        if (reader := self._windows.get(window)) is None:
            reader = FileWindowReader(self._source, window, self._obtain_loader(lane))
            self._windows[window] = reader
        return reader.read_chunk(indexes)

    def release_window(self, window: Window) -> None:
        self._windows.pop(window, None)

    def _obtain_loader(self, lane: int) -> WindowLoader:
        if lane not in self._loaders:
            assert self._source.layout.create_loader is not None
            self._loaders[lane] = self._source.layout.create_loader(self._cancelled)
        return self._loaders[lane]


class LimitedEpochReader:
    """An EpochReader for a file dataset whose windows may not fit."""

    def __init__(self, source: EpochSource, restart_count: int, cancelled: threading.Event) -> None:
        self._source = source
        self._seed = source.derive_seed(restart_count)
        self._reader = FileReader(source, cancelled)
        self._unread = range(0)
        self._window: Window | None = None
        self._index = 0

    @property
    def remaining_count(self) -> int:
        return len(self._unread)

    def seek(self, epoch: int, share: range, offset: int) -> None:
        source = self._source
        self._order = EpochOrder(source.layout, self._seed, epoch, source.window_blocks, share)
        self._unread = share[offset:]

    def read_records(self, count: int) -> tuple[IntArray, Any]:
        """It may return fewer records at the end of a window too."""
        if not count:
            return NO_IDS, self._reader.empty_records[:]
        if self._window is None:
            segment = self._order.compute_first_segment(self._unread)
            self._window, self._index = (
                RankWindow(self._source.layout, self._order.epoch, segment),
                0,
            )
        window = self._window
        indexes = np.arange(self._index, min(self._index + count, len(window.offsets)))
        ids, _, records = self._reader.read_chunk(0, window, indexes)
        self._unread, self._index = self._unread[len(ids) :], self._index + len(ids)
        if self._index == len(window.offsets):
            self._reader.release_window(window)
            self._window = None
        return ids, records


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
